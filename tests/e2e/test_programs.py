"""What the controllers know of users' programs, and what they do about it."""
import subprocess
import sys

import checked_program
import harness
from harness import edge_nodes, wait_for
from test_agent import ask
from test_real_frames import chain, plant


class Programs(harness.TestCase):
    def attach(self, role, node, name):
        command = [sys.executable, "-B", checked_program.__file__, self.cluster.dir, role, node, name]
        child = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)
        wait_for(lambda: self.processes(node, role) == 1, f"the {role} on {node}")
        return child

    def processes(self, node, role):
        return sum(one["processes"] for one in self.cluster.get(f"/v1/nodes/{node}")["programs"] if one["role"] == role)

    def problems(self):
        return {(one["subject"], one["kind"]): one["names"] for one in self.cluster.get("/v1/cluster")["attention"]}

    def runs_on(self, node):
        def runs():
            status = self.cluster.status("c")
            return status["state"] == "running" and edge_nodes(status) == [node]
        wait_for(runs, f"the chain to run on {node}")

    def test_a_chain_follows_its_programs(self):
        cluster = self.cluster = self.start(plant(), agents=6)
        refusal = cluster.put(chain(), expect=409)
        self.assertIn("the program reverse is not attached and ready on any node", str(refusal))
        first = self.attach("stage", "edge-2", "reverse")
        status = cluster.put(chain())
        self.assertEqual(edge_nodes(status), ["edge-2"])
        self.assertTrue(status["source_missing"] and status["sink_missing"])
        # While a false alarm lasts, they tell of that instead.
        wait_for(lambda: "has no source and no sink attached" in cluster.cli("get").stdout, "get to say so")
        apply = ("apply", "-f", self.write("c.json", chain()), "--timeout", "10ms")
        wait_for(lambda: "c has no source and no sink attached. Waiting for your programs"
                 in cluster.cli(*apply, expect=5).stderr, "apply to say so")
        source = self.attach("source", "cam-1", "c")
        self.attach("sink", "plc-1", "c")
        self.runs_on("edge-2")

        # The leader dies with the program, and the next one knows of both copies.
        second = self.attach("stage", "edge-3", "reverse")
        leader = cluster.controller(cluster.leader())
        cluster.kill(leader)
        first.kill()
        self.runs_on("edge-3")
        cluster.restart(leader)
        cluster.wait_ready()
        self.assertEqual([key for key in self.problems() if key[1] == "failed"], [])

        source.kill()
        wait_for(lambda: self.problems().get(("chain", "without_source")) == ["c"], "the source to be missed")
        self.assertEqual(cluster.status("c")["state"], "admitted")
        wait_for(lambda: "without a program as the source" in cluster.cli("status", expect=None).stdout, "status")
        self.assertRegex(cluster.cli("status", expect=1).stdout, r"reverse +edge-3")
        self.attach("source", "cam-1", "c")
        self.runs_on("edge-3")
        cluster.verify()

        second.kill()
        self.assertIn("the program reverse of node edge-3", cluster.wait_state("c", "revoked")["message"])
        self.assertIn("lost the program reverse of node edge-3", cluster.cli("history").stdout)

    def test_the_programs_of_a_failed_node_are_not_called_ready(self):
        cluster = self.cluster = self.start(plant(), agents=6)
        self.attach("stage", "edge-2", "reverse")
        self.attach("stage", "edge-3", "reverse")
        self.assertRegex(cluster.cli("status").stdout, r"reverse +edge-2, edge-3")
        cluster.kill(cluster.agent("edge-2"))
        wait_for(lambda: cluster.get("/v1/nodes/edge-2")["condition"] == "failed", "the verdict")
        self.assertRegex(cluster.cli("status", expect=1).stdout, r"reverse +edge-3 +edge-2")
        self.assertEqual(self.processes("edge-2", "stage"), 0)
        cluster.restart(cluster.agent("edge-2"))
        wait_for(lambda: self.processes("edge-2", "stage") == 1, "the program to be back")

    def test_a_timed_chain_is_ready_before_any_result_flows(self):
        cluster = self.cluster = self.start(plant(), agents=6)
        self.attach("stage", "edge-1", "reverse")
        self.attach("source", "cam-1", "c")
        self.attach("sink", "plc-1", "c")
        cluster.cli("apply", "-f", self.write("c.json", chain()), "--at", "+1h")
        self.assertTrue(cluster.status("c")["next"]["ready"])

    def test_programs_and_links_come_back_with_a_restarted_agent(self):
        cluster = self.cluster = self.start(plant(), agents=6)
        self.attach("stage", "edge-1", "reverse")
        self.attach("source", "cam-1", "c")
        self.attach("sink", "plc-1", "c")
        # A loaded machine may take longer over the restart than a chain is kept.
        cluster.put(chain(readmit=True), wait="running")
        cluster.kill(cluster.agent("edge-1"))
        cluster.restart(cluster.agent("edge-1"))
        before = cluster.delivery()["c"]["on_time"]
        wait_for(lambda: cluster.delivery()["c"]["on_time"] > before + 20, "results")
        self.runs_on("edge-1")

    def test_what_is_measured_is_held_against_what_is_declared(self):
        # The camera's link is made 3 ms slow, and no program takes only a microsecond.
        layout = plant()
        layout["jitter"]["quick"] = {"table": [[100, 1e-5], [40_000, 0]]}
        next(link for link in layout["links"] if link["id"] == "cam-1:cell")["jitter"] = "quick"
        layout["jitter"]["at-once"] = {"table": [[0, 1e-5], [40_000, 0]]}
        next(node for node in layout["nodes"] if node["id"] == "edge-1")["jitter"] = "at-once"
        cluster = self.cluster = self.start(layout, agents=6)
        self.assertIn("no link has been measured", cluster.cli("profile", "--measured", "links", expect=2).stderr)
        ask(cluster.agent("cell"), '{"op": "impair", "links": ["cam-1:cell"], "delay_us": 3000}')
        self.attach("stage", "edge-1", "reverse")
        self.attach("source", "cam-1", "c")
        self.attach("sink", "plc-1", "c")
        spec = chain(max_miss=0)
        spec["stages"][0]["wcet_us"] = 1
        cluster.put(spec, wait="running")

        wait_for(lambda: "cam-1:cell" in self.problems().get(("link", "broken_profile"), []), "the link to be flagged")
        wait_for(lambda: self.problems().get(("stage", "over_wcet")) == ["reverse of c on edge-1"], "the stage too")
        self.assertNotIn(("node", "broken_profile"), self.problems())
        explained = cluster.cli("explain", "c").stdout
        self.assertRegex(explained, "Worse than declared.*run time of reverse on edge-1")
        self.assertRegex(explained, r"(?m)^  reverse on edge-1  ")
        self.assertRegex(explained, r"jitter cam-1 -> cell .* quick: p99 100, p99.9 100")
        metrics = cluster.request("GET", "/metrics").body.decode()
        for series in ('jitter_seconds{kind="link",profile="quick",rank="0.99"}', 'program_processes{role="stage"} 1',
                       'wcet_seconds{program="reverse"} 1e-06', 'run_time_seconds{program="reverse",rank="1"}'):
            self.assertIn("hollowmere_" + series, metrics)

        fitted = cluster.cli_json("profile", "--measured", "links", "--only", "quick")
        self.assertGreater(fitted["jitter"]["measured"]["table"][0][0], 1000)
        pooled = cluster.cli_json("profile", "--measured", "links", "--pool")
        self.assertGreater(pooled["samples"], fitted["samples"])
