"""`replay`, and through it moves, failures, standbys, cuts and skews on a small plant."""
import json

import harness
from harness import alive, chain, edge_nodes, run


def put(spec, at_ms=0):
    return {"at_ms": at_ms, "op": "put", "chain": spec}


def fail(at_ms, how="pause", **targets):
    return {"at_ms": at_ms, "op": "fail", "how": how, **targets}


def restore(at_ms, **targets):
    return {"at_ms": at_ms, "op": "restore", **targets}


class ReplayTest(harness.TestCase):
    def assert_no_loss(self, cluster, group):
        self.assertGreater(group["on_time"], 0)
        self.assert_none_lost(cluster, group)

    def start_on_edge_1(self, **options):
        """A cluster whose chain c1 runs on edge-1, and is free to run elsewhere."""
        cluster = self.start(**options)
        cluster.cli("cordon", "edge-2", "edge-3")
        cluster.put(chain("c1"), wait="running")
        cluster.cli("uncordon", "edge-2", "edge-3")
        return cluster

    def test_counts_every_outcome(self):
        report = self.start().replay([
            put(chain("c1")), put(chain("c2")), put(chain("hopeless", deadline_us=500)),
            {"at_ms": 0, "op": "retire", "id": "c2"}, put(chain("c2", bytes=100)),
            put(chain("c3"), 10), put(chain("c1", deadline_us=500), 20),
            {"at_ms": 30, "op": "retire", "id": "hopeless"}, {"at_ms": 300.5, "op": "retire", "id": "c2"}])
        fields = ("admitted", "refused", "refused_by_reason", "retired", "unknown")
        self.assertEqual([report["load"][field] for field in fields], [3, 1, {"impossible": 1}, 1, 0])
        self.assertEqual([report["changes"][field] for field in fields], [1, 1, {"impossible": 1}, 1, 0])
        self.assertEqual([waits["count"] for waits in report["waits_ms"].values()], [4, 1, 1])
        self.assertGreaterEqual(report["changes"]["duration_ms"], 300.5)
        self.assertEqual(report["chains"]["running"], 2)

    def test_keeps_each_chains_events_in_order(self):
        cluster = self.start()
        cluster.replay([put(chain("c1", bytes=size), 1) for size in range(100, 140)])
        self.assertEqual(cluster.status("c1")["spec"]["bytes"], 139)

    def test_a_move_loses_no_cycle(self):
        moves = [put(chain("c1", on=[f"edge-{i % 3 + 1}"], deadline_us=5000 + 7000 * (i % 4)), 100 * i)
                 for i in range(15)]
        cluster = self.start(metered=True)
        report = cluster.replay(moves)
        self.assertEqual(report["changes"]["admitted"], 14)
        self.assert_no_loss(cluster, report["delivery"]["moved"])

    def test_a_silent_node_costs_an_outage_and_healthy_chains_nothing(self):
        for agents in (None, 1):
            with self.subTest(agents=agents):
                cluster = self.start_on_edge_1(agents=agents, metered=True)
                report = cluster.replay([put(chain("bound", on=["edge-1"])), put(chain("far", on=["edge-3"])),
                                         fail(300, nodes=["edge-1"])])
                fault, = report["faults"]
                counts = [fault[count] for count in ("on_path", "displaced", "replaced", "revoked")]
                self.assertEqual(counts, [2, 2, 1, 1])
                self.assertEqual(fault["outage_ms"]["count"], 1)
                self.assertGreaterEqual(fault["outage_ms"]["max"], 20)
                self.assertNotIn("edge-1", edge_nodes(cluster.status("c1")))
                self.assert_no_loss(cluster, report["delivery"]["healthy_paths"])
                cluster.down()

    def test_a_standby_carries_on_with_no_lost_cycle(self):
        cluster = self.start(metered=True)
        first, second = edge_nodes(cluster.put(chain("c1", standby=True), wait="running"))
        report = cluster.replay([fail(300, "kill", nodes=[first])])
        self.assertEqual(report["faults"][0]["on_path"], 1)
        self.assert_no_loss(cluster, report["delivery"]["failed_paths"])
        spare, = {"edge-1", "edge-2", "edge-3"} - {first, second}
        harness.wait_for(lambda: set(edge_nodes(cluster.status("c1"))) == {second, spare}, "a new standby")

    def test_a_failed_link_is_routed_around(self):
        cluster = self.start()
        status = cluster.put(chain("c1", on=["edge-1"]), wait="running")
        link = status["grants"][0]["hops"][2]["link"]
        report = cluster.replay([fail(100, links=[link]), restore(2600, links=[link])])
        self.assertEqual([report["faults"][0][count] for count in ("replaced", "revoked")], [1, 0])
        self.assertNotIn(link, json.dumps(cluster.status("c1")["grants"][0]))

    def test_losing_the_management_network_revokes_nothing(self):
        cluster = self.start(metered=True)
        report = cluster.replay([put(chain("bound", on=["edge-1"])), {"at_ms": 100, "op": "cut", "nodes": ["edge-1"]},
                                 put(chain("new", on=["edge-1"]), 3000)])
        self.assertEqual(report["changes"]["refused_by_reason"], {"path_unhealthy": 1})
        self.assertEqual(cluster.status("bound")["state"], "running")
        self.assert_no_loss(cluster, report["delivery"]["healthy_paths"])
        cluster.replay([restore(0, nodes=["edge-1"])])
        cluster.wait_ready()
        cluster.put(chain("new", on=["edge-1"]), wait="running")

    def test_a_wrong_clock_fails_its_node(self):
        cluster = self.start_on_edge_1()
        report = cluster.replay([{"at_ms": 100, "op": "skew", "nodes": ["edge-1"], "offset_us": 5000}])
        self.assertEqual(report["faults"][0]["replaced"], 1)
        self.assertEqual(cluster.put(chain("c2", on=["edge-1"]), expect=409)["reason"], "path_unhealthy")

    def test_requests_get_past_a_lost_leader_and_restarts_are_noted(self):
        cluster = self.start()
        before = cluster.manifest
        events = [put(chain(f"c{i}", wcet_us=100), 100 * i) for i in range(30)]
        events += [fail(500, controllers=["leader"]), restore(1200, controllers=["leader"]),
                   fail(2000, "kill", controllers=["follower"], nodes=["edge-3"]),
                   restore(2500, controllers=["all"], nodes=["edge-3"])]
        report = cluster.replay(sorted(events, key=lambda event: event["at_ms"]))
        self.assertEqual(report["changes"]["admitted"] + report["changes"]["refused"], 29)
        self.assertEqual(len(cluster.verify()["chains"]), 1 + report["changes"]["admitted"])
        killed, = report["faults"][1]["controllers"]
        self.assertNotEqual(cluster.controller(killed)["pid"], before["controllers"][killed]["pid"])
        self.assertTrue(alive(cluster.controller(killed)["pid"]) and alive(cluster.agent("edge-3")["pid"]))
        cluster.wait_ready()

    def test_remote_controllers_take_requests_but_no_faults(self):
        cluster = self.start(controllers=1, agents=1)
        remote = ["--endpoints", cluster.urls[0], "--token-file", cluster.dir / "credentials/token"]
        lines = [json.dumps(put(chain("c1"))), json.dumps(fail(1, controllers=["2"]))]
        self.assertIn("--dir", run("replay", "-", *remote, stdin="\n".join(lines), expect=2).stderr)
        self.assertIn("only 1", cluster.cli("replay", "-", stdin="\n".join(lines), expect=2).stderr)
        self.assertIn("line 2", cluster.cli("replay", "-", stdin=lines[0] + "\n{", expect=2).stderr)
        self.assertEqual(cluster.get("/v1/ledger")["chains"], [])
        self.assertIn("1 admitted", run("replay", "-", *remote, stdin=lines[0]).stdout)
