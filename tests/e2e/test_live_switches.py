"""Plants with passive switches and hosted devices run on real processes, through moves, drains and failures."""
import json

import harness
from harness import run, wait_for

CELLS = range(4)


def ring(passive=CELLS):
    """Four switches, each with a server, a camera and a PLC. The devices of cells 0 and 2 are hosted."""
    nodes, links = [], []
    for cell in CELLS:
        switch = {"passive": True, "buffer_bytes": 512_000} if cell in passive else {}
        host = {"host": [f"edge-{cell}", f"edge-{cell + 1}"]} if cell % 2 == 0 and cell + 1 in passive else {}
        nodes += [{"id": f"sw-{cell}", "kind": "switch", **switch}, {"id": f"edge-{cell}", "kind": "edge", "lanes": 4},
                  {"id": f"cam-{cell}", "kind": "device", **host}, {"id": f"plc-{cell}", "kind": "device", **host}]
        links += [{"id": f"ring-{cell}", "a": f"sw-{cell}", "b": f"sw-{(cell + 1) % len(CELLS)}"}]
        links += [{"id": f"to-{node['id']}", "a": node["id"], "b": f"sw-{cell}"} for node in nodes[-3:]]
    return {"cycle_us": 10_000, "slot_us": 125, "clock_error_us": 1, "nodes": nodes,
            "links": [link | {"mbps": 1000, "delay_us": 5} for link in links]}


def chain(source, sink, on=None, name=None, **fields):
    return harness.chain(name or f"{source}-to-{sink}", on=on and [on], source=f"cam-{source}", sink=f"plc-{sink}",
                         bytes=40_000, deadline_us=60_000, **fields)


def ways(status):
    return [(hop["from"], hop["links"]) for hop in status["grants"][0]["hops"] if "links" in hop]


class Live(harness.TestCase):
    def start_with(self, chains, plant=None, **options):
        self.cluster, self.chains = self.start(plant or ring(), metered=True, **options), chains
        for spec in chains:
            self.cluster.put(spec, wait="running")
        return self.cluster

    def missed(self):
        """Waits until each running chain has had another half second on time, and gives the chains with misses.

        What long stalls of the machine can have cost is left out.
        """
        before = self.cluster.delivery()
        running = [name for name in before if self.cluster.status(name)["state"] == "running"]
        self.assertTrue(running)
        rows = wait_for(lambda: (now := self.cluster.delivery()) and all(
            now[name]["on_time"] >= before[name]["on_time"] + 50 for name in running) and now, "results")
        dropped = self.cluster.stalls.cycles_dropped()
        return {name: count for name, row in rows.items() if (count := row["cycles"] - row["on_time"] - dropped) > 0}

    def assert_misses_only_of(self, *names):
        self.assertLessEqual(set(self.missed()), set(names))
        rows = self.cluster.delivery()
        self.assertEqual([name for name in names if rows[name]["cycles"] == rows[name]["on_time"]], [])

    def assert_healthy_paths_lost_nothing(self, report):
        healthy = report["delivery"]["healthy_paths"]
        self.assertLessEqual(healthy["cycles"] - healthy["on_time"] - healthy["missed"]["jitter"],
                             healthy["chains_that_lost_cycles"] * self.cluster.stalls.cycles_dropped())

    def fail_parts(self, how="pause", **parts):
        """Every chain must run or be revoked within two seconds. Gives the states other than `running`."""
        followed = [{"at_ms": 0, "op": "put", "chain": spec} for spec in self.chains]
        report = self.cluster.replay([*followed, {"at_ms": 300, "op": "fail", "how": how, **parts}])
        fault, = report["faults"]
        self.assertGreater(fault["on_path"], 0)
        self.assertEqual(fault["unresolved"], 0)
        self.assertLess(fault["slowest_ms"], 2000)
        self.assert_healthy_paths_lost_nothing(report)
        self.cluster.verify()
        chains = self.cluster.get("/v1/chains")["chains"]
        return {one["id"]: one["state"] for one in chains if one["state"] != "running"}


class Failures(Live):
    def test_a_cut_ring_is_gone_around(self):
        cluster = self.start_with([chain(1, 2, "edge-1"), chain(0, 0), chain(3, 3, "edge-3")])
        self.assertIn("ring-1", str(ways(cluster.status("1-to-2"))))
        self.assertEqual(self.fail_parts(links=["ring-1"]), {})
        self.assertNotIn("ring-1", str(ways(cluster.status("1-to-2"))))
        self.assert_misses_only_of("1-to-2")
        # N1633: the history does not know whether the link was at fault, or only the way over it.
        self.assertRegex(cluster.cli("history").stdout, "1-to-2 +lost its way over link ring-1")

    def test_a_dead_switch_takes_only_the_chains_of_its_own_devices(self):
        cluster = self.start_with([chain(1, 0, "edge-0"), chain(0, 2, "edge-2"), chain(3, 3, "edge-3"),
                                   chain(1, 1, "edge-1")])
        dead, spared = (1, 3) if "ring-0" in str(ways(cluster.status("0-to-2"))) else (3, 1)
        states = self.fail_parts(nodes=[f"sw-{dead}"])
        self.assertEqual(states, {name: "revoked" for name in ("1-to-0", "1-to-1", "3-to-3") if name[0] == str(dead)})
        self.assert_misses_only_of(*states, "0-to-2")
        self.assertEqual(cluster.status(f"{spared}-to-{spared}")["state"], "running")

    def test_the_devices_of_a_lost_host_go_to_their_other_one(self):
        for agents, how in ((None, "kill"), (1, "pause")):
            with self.subTest(agents=agents):
                cluster = self.start_with([chain(0, 0), chain(3, 3, "edge-3")], agents=agents)
                self.assertEqual(ways(cluster.status("0-to-0"))[0], ("cam-0", ["to-cam-0", "to-edge-0"]))
                self.assertEqual(self.fail_parts(how, nodes=["edge-0"]), {})
                self.assertEqual(ways(cluster.status("0-to-0"))[0], ("cam-0", ["to-cam-0", "ring-0", "to-edge-1"]))
                wait_for(lambda: cluster.delivery()["0-to-0"]["missed"]["lost"], "the outage to be counted")
                self.assert_misses_only_of("0-to-0")
                missed = sum(self.missed().values())
                self.assertLess(missed, 200)
                self.assertLessEqual(sum(self.missed().values()), missed)

    def test_a_fallback_keeps_its_gap(self):
        cluster = self.start_with([chain(1, 3, protection="edge")])
        status = cluster.status("1-to-3")
        self.assertEqual(self.fail_parts(nodes=harness.edge_nodes(status)), {})
        self.assertLessEqual(self.missed().get("1-to-3", 0) * 10_000, status["gap_us"])


class Changes(Live):
    def test_moves_and_the_drain_of_a_host_lose_no_cycle_where_both_kinds_of_switch_meet(self):
        cluster = self.start_with([chain(0, 0), chain(3, 1, standby=True)], ring(passive=(0, 1)))
        for edge in ("edge-2", "edge-1", "edge-3"):
            cluster.put(chain(0, 0, edge), wait="running")
        cluster.cli("drain", "edge-0")
        self.assertNotIn("edge-0", str(ways(cluster.status("0-to-0"))))
        self.assertEqual(self.missed(), {})
        cluster.verify()

    def test_a_plant_may_not_take_the_memory_that_chains_have_booked(self):
        cluster, plant = self.start_with([chain(1, 1, "edge-1", f"c{number}") for number in range(6)]), ring()
        plant["nodes"][4]["buffer_bytes"] = 8_000
        self.assertIn("buffer_bytes is 8000", cluster.call("PUT", "/v1/plant", plant, expect=409)["message"])
        plant["nodes"][4]["buffer_bytes"] = 400_000
        cluster.call("PUT", "/v1/plant", plant)
        self.assertEqual(self.missed(), {})

    def test_a_switch_can_become_passive(self):
        cluster = self.start_with([chain(0, 0)], ring(passive=(0, 1)))
        cluster.call("PUT", "/v1/plant", ring())
        cluster.plant_file.write_text(json.dumps(ring()))
        cluster.up().put(chain(2, 3), wait="running")
        self.assertEqual(self.missed(), {})
        served = [node for agent in cluster.get("/v1/cluster")["agents"] for node in agent["serves"]]
        self.assertCountEqual(served, ["cam-1", "cam-3", "plc-1", "plc-3", *(f"edge-{cell}" for cell in CELLS)])


class Commands(Live):
    def test_only_what_runs_an_agent_gets_one(self):
        cluster = self.start(ring(), controllers=1)
        argv = cluster.agent("edge-0")["argv"]
        options = [word for name in ("--controllers", "--credentials") for word in (name, argv[argv.index(name) + 1])]
        certs = ("certs", "--dir", self.folder / "certs", "--plant", cluster.plant_file)
        for node, words in (("sw-1", "sw-1 is a passive switch"), ("cam-0", "cam-0 is a hosted device")):
            self.assertIn(words, run("agent", *options, "--nodes", node, expect=2).stderr)
            self.assertIn(words, run(*certs, "--agent", f"pc={node}", expect=2).stderr)
        run(*certs)
        names = " ".join(path.name for path in (self.folder / "certs").iterdir())
        self.assertEqual([node in names for node in ("cam-1", "edge-0", "cam-0", "sw-1")], [True, True, False, False])

    def test_a_generated_plant_plays_its_scenario(self):
        run("generate", self.folder, "--passive", "--edge-nodes", 8, "--chains", 30, "--seconds", 2)
        cluster = self.cluster = self.start(self.folder / "plant.json", agents=4, metered=True)
        report = cluster.cli_json("replay", self.folder / "scenario.jsonl")
        self.assertEqual(report["load"]["admitted"], 30)
        self.assertGreater(report["delivery"]["healthy_paths"]["cycles"], 3_000)
        self.assert_healthy_paths_lost_nothing(report)
