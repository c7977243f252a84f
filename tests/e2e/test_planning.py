"""The planning questions, each held against what the cluster then really does."""
import unittest

import harness
from harness import chain, edge_nodes, plant, wait_for
from openapi_check import Description


def by_part(sweep):
    return {failure.get("node", failure.get("link")): failure for failure in sweep["failures"]}


def without(layout, node):
    return {**layout, "nodes": [each for each in layout["nodes"] if each["id"] != node],
            "links": [link for link in layout["links"] if node not in (link["a"], link["b"])]}


class Planning(harness.TestCase):
    def setUp(self):
        super().setUp()
        # Each node holds two chains of 4 ms. With one agent, a busy machine raises no false alarm.
        self.layout = plant(edges=3, lanes=1)
        self.cluster = self.start(self.layout, controllers=1, agents=1)

    def apply(self, chains, **options):
        return self.cluster.cli("apply", "-f", self.write("chains.json", chains), **options)

    def test_the_sweep_names_the_chains_that_a_failure_then_costs(self):
        self.apply([chain(f"c{i}", 4000, priority=i) for i in range(5)])
        before = self.cluster.get("/v1/ledger")
        sweep = by_part(self.cluster.cli_json("what-if", "--all", expect=1))
        self.assertEqual(self.cluster.get("/v1/ledger"), before)
        everyone = [f"c{i}" for i in range(5)]
        for part, at_an_end in (("cam-1", True), ("cam-1:cell", True), ("cell", False)):
            self.assertEqual((sweep[part]["unavoidable"], sweep[part]["at_an_end"]), (everyone, at_an_end))
        self.assertNotIn("cam-2", sweep)
        node = next(part for part, failure in sweep.items() if failure["lost"])
        self.assertEqual([len(sweep[node][fate]) for fate in ("replaced", "lost", "unavoidable")], [1, 1, 0])
        self.assertRegex(self.cluster.cli("what-if", "--all", expect=1).stdout, rf"node {node} +1 +1 +100 ms +c")
        self.assertEqual(self.cluster.cli("what-if", "cell", expect=1).stdout.count("no way around"), 1)
        self.cluster.cli("what-if", "--all", "cell", expect=2)

        self.cluster.replay([{"at_ms": 1, "op": "fail", "how": "pause", "nodes": [node]}])
        self.cluster.wait_state(sweep[node]["lost"][0], "revoked")
        wait_for(lambda: node not in edge_nodes(self.cluster.wait_state(sweep[node]["replaced"][0], "running")))

    def test_the_sweep_agrees_with_each_what_if_on_an_unsettled_plant(self):
        self.apply([chain(f"c{i}", 2000, readmit=i % 2 == 0, protection="edge" if i == 1 else "none") for i in range(5)]
                   + [chain("pinned", 500, on=["edge-3"], readmit=True)])
        self.cluster.replay([{"at_ms": 1, "op": "fail", "how": "pause", "nodes": ["edge-3"]}])
        self.cluster.wait_state("pinned", "revoked")
        later = [chain("c0", stages=[{"wcet_us": 500, "out_bytes": 1}] * 2), chain("soon", 500),
                 {"op": "retire", "id": "c2"}]
        self.cluster.cli("apply", "-f", self.write("later.json", later), "--at", "+1h")
        self.cluster.cli("cordon", "cell:sw-2")

        def answers_at_one_revision():
            sweep = self.cluster.call("POST", "/v1/what-if/all", {})
            each = {part["id"]: self.cluster.call("POST", "/v1/what-if", {kind: [part["id"]]})
                    for kind in ("nodes", "links") for part in self.layout[kind]}
            return {one["revision"] for one in each.values()} == {sweep["revision"]} and (by_part(sweep), each)

        sweep, each = wait_for(answers_at_one_revision)
        self.assertEqual({part: (one["replaced"], sorted(one["lost"] + one["unavoidable"]))
                          for part, one in sweep.items()},
                         {part: (one["replaced"], [loss["id"] for loss in one["lost"]])
                          for part, one in each.items() if one["replaced"] or one["lost"]})

    def test_a_gap_counts_loading_only_where_the_program_is_missing(self):
        stage = {"wcet_us": 1000, "out_bytes": 1, "startup_us": 300_000, "on": ["edge-1", "edge-2"]}
        self.apply([chain("model", stages=[stage]), chain("twice", standby=True)])
        grant = self.cluster.status("model")["grants"][0]
        node, trunk = edge_nodes(self.cluster.status("model"))[0], grant["hops"][1]["link"]
        for part, gap_us in ((node, 400_000), (trunk, 100_000)):
            gaps = {gap["id"]: gap["gap_us"] for gap in self.cluster.cli_json("what-if", part)["gaps"]}
            self.assertEqual((gaps["model"], gaps.get("twice", 0)), (gap_us, 0))

    def test_capacity_is_what_is_then_admitted(self):
        self.apply([chain("first", 4000)])
        answer = self.cluster.cli_json("capacity", "first")
        self.assertEqual((answer["copies"], answer["refused"]["reason"]), (5, "no_room"))
        self.assertIn("node", answer["refused"]["resource"])
        line = self.write("line.json", [chain("a", 4000), chain("b", 4000)])
        self.assertIn("2 more sets of these 2 chains", self.cluster.cli("capacity", "-f", line).stdout)
        self.assertIn("At least 3 more chains like first", self.cluster.cli("capacity", "first", "--limit", 3).stdout)
        bigger = self.write("bigger.json", plant(edges=4, lanes=1))
        self.assertEqual(self.cluster.cli_json("capacity", "first", "--plant", bigger)["copies"], 7)

        # A camera that fills most of its link has room for no copy, but another camera would.
        self.apply([chain("fat", 100, bytes=700_000, deadline_us=100_000, source="cam-2")])
        self.assertIn("--new-sources", self.cluster.cli("capacity", "fat", expect=1).stdout)
        self.assertGreater(self.cluster.cli_json("capacity", "fat", "--new-sources")["copies"], 0)

        for copy in range(self.cluster.cli_json("capacity", "first")["copies"]):
            self.cluster.put(chain(f"copy-{copy}", 4000))
        self.cluster.put(chain("one-more", 4000), expect=409)
        self.cluster.cli("capacity", "nobody", expect=2)

    def test_other_hardware_is_tried_with_todays_chains(self):
        self.apply([chain(f"c{i}", 4000, priority=i) for i in range(4)])
        self.assertEqual(self.cluster.cli_json("plan", "--plant", self.cluster.plant_file)["kept"], 4)
        used = edge_nodes(self.cluster.status("c3"))[0]
        smaller = self.write("smaller.json", without(self.layout, used))
        plan = self.cluster.cli_json("plan", "--plant", smaller, expect=1)
        self.assertEqual(("c3" in plan["moved"], plan["kept"] + len(plan["moved"])), (True, 4))
        more = self.write("more.json", [chain("new", 4000, priority=9)])
        self.assertEqual(self.cluster.cli_json("plan", "--plant", smaller, "-f", more, expect=3)["refused"][0]["id"],
                         "new")
        swap = self.write("swap.json", [chain("new", 4000), {"op": "retire", "id": "c0"}])
        self.assertEqual(self.cluster.cli_json("plan", "--plant", smaller, "-f", swap, expect=1)["added"], ["new"])

        # A chain keeps its period, though the default changes.
        retimed = self.write("retimed.json", plant(edges=1, lanes=1, cycle_us=20_000, slot_us=100))
        plan = self.cluster.cli_json("plan", "--plant", retimed, expect=3)
        self.assertEqual((plan["moved"], [each["id"] for each in plan["refused"]]), (["c2", "c3"], ["c0", "c1"]))
        self.assertEqual(self.cluster.cli_json("what-if", "--all", "--plant", retimed, expect=1)["left_out"],
                         ["c0", "c1"])
        blind = self.write("blind.json", without(self.layout, "cam-1"))
        self.assertEqual(self.cluster.cli("plan", "--plant", blind, expect=3).stdout.count('no node "cam-1"'), 1)

        self.cluster.cli("plant", "-f", smaller, "--make-room")
        self.assertEqual({each["state"] for each in self.cluster.verify()["chains"]}, {"running"})

    def test_a_sink_that_lacks_only_room_is_a_loss_to_avoid(self):
        graphs = [{"id": f"g{i}", "deadline_us": 30_000, "sources": [{"node": "cam-1", "bytes": 1000}],
                   "stages": [{"name": "model", "wcet_us": 7000, "out_bytes": 64}],
                   "sinks": [{"node": "plc-1"}, {"node": "cam-2", "from": "cam-1"}]} for i in range(3)]
        self.apply(graphs)
        sweep = by_part(self.cluster.cli_json("what-if", "--all", expect=1))
        self.assertEqual([len(sweep["edge-1"][fate]) for fate in ("reduced", "cramped", "lost")], [1, 1, 0])
        self.assertEqual([len(sweep["plc-1"][fate]) for fate in ("reduced", "cramped")], [3, 0])
        self.assertIn("without plc-1, for lack of room", self.cluster.cli("what-if", "edge-1", expect=1).stdout)
        for parts in (["plc-1"], ["cam-2"], ["edge-1", "edge-2", "edge-3"]):
            reduced = self.cluster.cli_json("what-if", *parts)["reduced"]
            self.assertEqual([graph["unavoidable"] for graph in reduced], [True] * 3, parts)

    def test_a_join_that_needs_the_failed_nodes_stage_lacks_no_room(self):
        stages = [{"name": "model", "wcet_us": 500, "out_bytes": 64, "on": ["edge-1"]},
                  {"name": "join", "from": ["cam-1", "model"], "wcet_us": 500, "out_bytes": 64}]
        self.apply([{"id": "g", "deadline_us": 30_000, "sources": [{"node": "cam-1", "bytes": 1000}], "stages": stages,
                     "sinks": [{"node": "plc-1"}, {"node": "cam-2", "from": "cam-1"}]}])
        self.assertEqual(self.cluster.cli_json("what-if", "edge-1")["reduced"],
                         [{"id": "g", "unavoidable": True, "without": ["plc-1"]}])
        self.apply([{"id": "g", "deadline_us": 30_000, "sources": [{"node": "cam-1", "bytes": 1000}], "stages": stages,
                     "sinks": [{"node": "plc-1"}]}])
        self.assertEqual(by_part(self.cluster.cli_json("what-if", "--all"))["edge-1"]["unavoidable"], ["g"])

    def test_no_room_is_blamed_where_only_an_edge_node_could_pass_the_frame_on(self):
        self.layout["links"].append({"id": "direct", "a": "cam-2", "b": "edge-1", "mbps": 1000})
        self.cluster.cli("plant", "-f", self.write("plant.json", self.layout))
        self.apply([{"id": "g", "deadline_us": 30_000, "sources": [{"node": "cam-2", "bytes": 1000}],
                     "stages": [{"name": "model", "wcet_us": 500, "out_bytes": 64}],
                     "sinks": [{"node": "plc-1"}, {"node": "cam-1", "from": "cam-2"}]},
                    chain("line", on=["edge-2"], source="cam-2")])
        cut = by_part(self.cluster.cli_json("what-if", "--all"))["cam-2:cell"]
        self.assertEqual([cut[fate] for fate in ("reduced", "cramped", "lost", "unavoidable")],
                         [["g"], [], [], ["line"]])

    def test_no_room_is_blamed_if_two_sinks_need_their_stage_on_different_nodes(self):
        sides = {"left": ["cam", "plc-1", "edge-1", "both"], "right": ["left", "plc-2", "edge-2", "both"]}
        kinds = {"switch": sides, "device": ["cam", "plc-1", "plc-2"]}
        nodes = [{"id": name, "kind": kind} for kind, names in kinds.items() for name in names]
        nodes += [{"id": name, "kind": "edge", "lanes": 4} for name in ("edge-1", "edge-2", "both")]
        links = [{"id": f"{a}:{b}", "a": a, "b": b, "mbps": 1000} for b, names in sides.items() for a in names]
        cluster = self.start(harness.plant(nodes=nodes, links=links), controllers=1, agents=1, traffic=0)
        stages = [{"wcet_us": 100, "out_bytes": 10, "on": on} for on in (["both"], ["edge-1", "edge-2"])]
        cluster.put({"id": "g", "deadline_us": 100_000, "source": "cam", "bytes": 10, "stages": stages,
                     "sinks": [{"node": "plc-1"}, {"node": "plc-2"}]}, wait="running")
        [graph] = cluster.cli_json("what-if", "left:right", expect=None)["reduced"]
        self.assertTrue(graph["unavoidable"], "it blames room or time")

    def test_a_dead_camera_does_not_hide_that_another_sink_lacks_only_room(self):
        self.layout["nodes"].append({"id": "plc-2", "kind": "device"})
        self.layout["links"].append({"id": "plc-2:cell", "a": "plc-2", "b": "cell", "mbps": 1000})
        self.cluster.cli("plant", "-f", self.write("plant.json", self.layout))
        self.apply([{"id": "g", "deadline_us": 30_000,
                     "sources": [{"node": "cam-1", "bytes": 1000}, {"node": "cam-2", "bytes": 1000}],
                     "stages": [{"name": "model", "from": ["cam-1"], "wcet_us": 7000, "out_bytes": 64}],
                     "sinks": [{"node": "plc-1"}, {"node": "plc-2", "from": "cam-2"},
                               {"node": "cam-1", "from": "cam-1"}]},
                    chain("a", 7000), chain("b", 7000)])
        [node] = edge_nodes(self.cluster.status("g"))
        [graph] = self.cluster.cli_json("what-if", "cam-2", node, expect=1)["reduced"]
        self.assertFalse(graph["unavoidable"])

    def test_a_switch_that_loses_only_its_cables_keeps_its_own_devices_chains(self):
        self.apply([chain("far"), chain("near", stages=[])])
        lost = self.cluster.cli_json("what-if", "sw-1", "sw-2", expect=1)["lost"]
        self.assertEqual([loss["id"] for loss in lost], ["far"])

    def test_every_forecast_leaves_a_timed_change_its_room(self):
        self.apply([chain("a", 1000, on=["edge-1"]), chain("old", 7000, on=["edge-2"])])
        changes = [{"op": "put", "chain": chain("a", 7000, on=["edge-1"], source="cam-2")},
                   {"op": "retire", "id": "old"}, {"op": "put", "chain": chain("heir", 7000, on=["edge-3"])}]
        self.cluster.cli("apply", "-f", self.write("later.json", changes), "--at", "+1h", "--no-wait")
        layout, today = self.write("plant.json", self.layout), self.write("today.json", self.cluster.cli_json("get"))
        new = self.write("new.json", chain("new", 4000, on=["edge-1"]))
        report = harness.run_json("schedule", layout, today, new, "--ledger", self.folder / "ledger.json")
        self.assertEqual([refusal["id"] for refusal in report["refusals"]], ["new"])
        harness.run("verify", layout, self.folder / "ledger.json")
        self.cluster.cli("plan", "--plant", layout)
        self.assertEqual(self.cluster.cli_json("capacity", "-f", new, "--plant", layout, expect=1)["copies"], 0)
        for other in ([], ["--plant", layout]):
            sweep = by_part(self.cluster.cli_json("what-if", "--all", *other))
            self.assertEqual(sweep["cam-2"]["unavoidable"], ["a"])

    def test_the_answers_are_as_described(self):
        self.apply([chain("free", 4000), chain("pinned", on=["edge-1"])])
        description = Description(self.cluster.get("/v1/openapi.json"))
        other = {**self.layout, "description": "Line 4"}
        for path, body in (("", {"nodes": ["edge-1", "edge-2"], "plant": other}), ("/all", {}),
                           ("/capacity", {"chains": [chain("c", 4000)], "new_sources": True, "limit": 9}),
                           ("/plant", {"plant": other, "chains": [chain("huge", 50_000)], "retire": ["free"]})):
            operation = description.find("POST", "/v1/what-if" + path)
            answer = self.cluster.call("POST", "/v1/what-if" + path, body)
            self.assertEqual(description.request_faults(operation, body)
                             + description.answer_faults(operation, 200, "application/json", answer), [])
        cables = [{"id": switch, "a": "cam-1", "b": switch, "mbps": 1000} for switch in ("sw-1", "sw-2")]
        cabled = {"chains": [chain("c")], "new_sources": True, "plant": {**other, "links": other["links"] + cables}}
        for body, field in (({"chains": []}, "chains"), ({"chains": [chain("c"), chain("c")]}, "chains[1].id"),
                            ({"chains": [chain("c")], "limit": 10**6}, "limit"), ({**cabled, "limit": 10**5}, "limit"),
                            ({"chains": [chain("c")], "plant": {**other, "nodes": "nodes.csv"}}, "plant.nodes")):
            self.assertEqual(self.cluster.call("POST", "/v1/what-if/capacity", body, 400)["field"], field)


class Spreadsheets(harness.TestCase):
    def test_a_cluster_runs_from_them_and_shows_their_asset_tags(self):
        nodes = "\ufeffid;kind;lanes;Asset\r\nsw;switch;;A1\r\ne;edge;2;A2\r\ncam-1;device;;\r\nplc-1;device;;\r\n"
        self.write("nodes.csv", nodes)
        self.write("links.csv", "id;a;b;mbps\r\nl1;sw;e;1000\r\nl2;sw;cam-1;1000\r\nl3;sw;plc-1;99,5\r\n")
        file = self.write("plant.yaml", "cycle_us: 10000\nslot_us: 125\nnodes: nodes.csv\nlinks: links.csv\n")
        cluster = self.start(harness.run_json("validate", file), controllers=1, agents=1)
        running = cluster.put(chain("c1"), wait="running")
        self.assertEqual(cluster.get("/v1/nodes/e")["description"], "Asset: A2")
        self.write("nodes.csv", nodes.replace("A2", "B7"))
        self.assertEqual(cluster.cli_json("plant", "-f", file)["nodes"]["changed"], ["e"])
        self.assertIn("Asset: B7", cluster.cli("plant", "--zone", "").stdout)
        self.assertEqual(cluster.status("c1"), harness.as_read(running))
        self.assertIn("nodes: nodes.csv", harness.run("validate", self.folder / "nodes.csv", expect=2).stderr)


if __name__ == "__main__":
    unittest.main()
