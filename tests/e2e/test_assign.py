"""`assign` fills in hosts, trees and classes, and leaves alone what a plant states."""
import json

import harness
from harness import run, run_json


def two_ways(cameras=6):
    """A cell's switch has two trunks to the servers' one. Each carries about four of these cameras."""
    ends = [({"id": f"cam{n}", "kind": "device"}, "cell") for n in range(cameras)]
    ends += [({"id": name, "kind": "device"}, "cell") for name in ("sensor", "plc", "idle")]
    ends += [({"id": f"gpu{n}", "kind": "edge", "lanes": 4, "labels": ["gpu"], "zone": "ab"[n // 3]}, "room")
             for n in range(4)]
    ends += [({"id": f"cpu{n}", "kind": "edge", "lanes": 4, "labels": ["cpu"], "zone": "a"}, "room") for n in range(3)]
    return {"cycle_us": 20_000, "slot_us": 125, "small_dscp": 48, "small_pcp": 6,
            "nodes": [{"id": name, "kind": "switch", "passive": True, "buffer_bytes": 4_000_000}
                      for name in ("cell", "room")] + [node for node, _ in ends],
            "links": [{"id": f"t{n}", "a": "cell", "b": "room", "mbps": 1000} for n in range(2)]
            + [{"id": node["id"], "a": node["id"], "b": at, "mbps": 1000} for node, at in ends]}


def chain(source, size, chip):
    return {"id": source, "source": source, "sink": "plc", "bytes": size, "deadline_us": 60_000,
            "stages": [{"wcet_us": 1_000, "out_bytes": 64, "needs": [chip]}]}


CHAINS = [*(chain(f"cam{n}", 500_000, "gpu") for n in range(6)), chain("sensor", 100, "cpu")]


def two_cores(cells=4):
    """Each cell and each rack has a trunk to both cores."""
    switch = {"kind": "switch", "passive": True, "buffer_bytes": 4_000_000}
    kinds = {"core": switch, "cell": switch, "rack": switch, "gpu": {"kind": "edge", "lanes": 4, "labels": ["gpu"]}}
    cables = [(f"{kind}{n}", f"core{core}") for kind in ("cell", "rack") for n in range(cells) for core in range(2)]
    cables += [(f"{end}{n}", f"{at}{n}") for end, at in (("gpu", "rack"), ("cam", "cell"), ("plc", "cell"))
               for n in range(cells)]
    names = sorted({name for cable in cables for name in cable})
    return {"cycle_us": 20_000, "slot_us": 125,
            "links": [{"id": f"{a}-{b}", "a": a, "b": b, "mbps": 1000} for a, b in cables],
            "nodes": [{"id": name, **kinds.get(name[:-1], {"kind": "device"})} for name in names]}


def node(plant, name):
    return next(one for one in plant["nodes"] if one["id"] == name)


class Assign(harness.TestCase):
    def assign(self, plant, *options, chains=CHAINS):
        self.chains, self.out = self.write("chains.json", chains), self.folder / "out.json"
        self.report = run_json("assign", self.write("plant.json", plant), self.chains, "--out", self.out, *options)
        return json.loads(self.out.read_text())

    def in_one_tree(self):
        plant = self.assign({key: value for key, value in two_ways().items() if "small" not in key}, "--hosts", 2)
        return plant | {"trees": {trunk: plant["trees"][trunk] for trunk in ("t0", "t1")}}

    def test_spread_trees_hold_what_one_tree_does_not_and_validate_says_so(self):
        before = self.write("before.json", self.in_one_tree())
        self.assertLess(run_json("schedule", before, self.chains)["chains"], len(CHAINS))
        self.assertIn("`assign` would help", run("validate", before, self.chains).stdout)
        self.assertEqual(run_json("schedule", self.out, self.chains)["chains"], len(CHAINS))
        self.assertNotIn("assign", run("validate", self.out, self.chains).stdout)

    def test_each_command_on_the_way_to_the_switches_names_assign_if_many_devices_state_no_tree(self):
        assigned = self.assign(two_ways(cameras=20), "--hosts", 2)
        bare = self.write("bare.json", {key: value for key, value in assigned.items() if key != "trees"})
        for plant in (bare, self.out):
            for command in (["validate", plant], ["init", "--plant", plant, "--data-dir", self.folder / plant.stem]):
                self.assertEqual("Run `assign`" in run(*command).stdout, plant == bare)

    def test_validate_names_the_small_class_for_a_tight_loop_beside_pictures(self):
        one_class = self.write("before.json", self.in_one_tree())
        self.assertNotIn("small_dscp", run("validate", one_class, "-f", self.chains).stdout)
        tight = self.write("tight.json", [*CHAINS[:-1], CHAINS[-1] | {"deadline_us": 4_000}])
        self.assertIn("small_dscp", run("validate", one_class, "-f", tight).stdout)

    def test_hosts_can_run_the_stage_share_the_load_and_span_two_zones(self):
        plant = self.assign(two_ways(), "--hosts", 2)
        hosts = [node(plant, f"cam{n}")["host"] for n in range(6)]
        self.assertEqual({host for pair in hosts for host in pair}, {f"gpu{n}" for n in range(4)})
        self.assertEqual([len({node(plant, host)["zone"] for host in pair}) for pair in hosts], [2] * 6)
        self.assertEqual([host[:3] for host in node(plant, "sensor")["host"]], ["cpu", "cpu"])

    def test_a_sink_whose_loops_keep_its_hosts_busy_gets_one_that_they_leave_alone(self):
        layout = two_ways()
        for name in ("gpu3", "cpu2"):
            node(layout, name)["zone"] = "b"
        loop = chain("sensor", 100, "cpu") | {"period_us": 1_000, "deadline_us": 4_000}
        for spec, second in ((loop, "gpu"), (loop | {"period_us": 20_000}, "cpu")):
            plant = self.assign(layout, "--hosts", 3, chains=[spec | {"id": f"loop{n}"} for n in range(4)])
            self.assertEqual([host[:3] for host in node(plant, "plc")["host"]], ["cpu", second, "cpu"])

    def test_the_cameras_of_one_cell_get_hosts_in_one_rack_so_that_their_bursts_do_not_meet(self):
        switch = {"kind": "switch", "passive": True, "buffer_bytes": 1_000_000, "port_buffer_bytes": 30_000}
        cables = [(f"{kind}{n}", "core") for kind in ("cell", "rack") for n in range(3)] + [("plc", "core")]
        cables += [(f"gpu{n}", f"rack{n % 3}") for n in range(6)] + [(f"cam{n}", f"cell{n // 6}") for n in range(18)]
        kinds = {"cell": switch, "rack": switch, "gpu": {"kind": "edge", "lanes": 4, "labels": ["gpu"]}}
        plant = {"cycle_us": 20_000, "slot_us": 125,
                 "links": [{"id": a, "a": a, "b": b, "mbps": 1000} for a, b in cables],
                 "nodes": [{"id": "core", **switch}]
                 + [{"id": a, **kinds.get(a.rstrip("0123456789"), {"kind": "device"})} for a, _ in cables]}
        plant = self.assign(plant, "--hosts", 1, chains=[chain(f"cam{n}", 150_000, "gpu") for n in range(18)])
        self.assertEqual(len({(n // 6, int(node(plant, f"cam{n}")["host"][0][3:]) % 3) for n in range(18)}), 3)

    def revoked_without(self, switch):
        loss = self.write("loss.json", [{"at_ms": 1, "op": "fail", "how": "kill", "nodes": [switch]}])
        report = run_json("schedule", self.out, self.chains, loss)
        self.assertEqual(report["refused"], 0)
        return report["revoked"]

    def test_with_more_trees_every_chain_outlasts_either_core_and_the_derived_trees_stay(self):
        chains = [chain(f"cam{n}", 100_000, "gpu") | {"sink": f"plc{n}"} for n in range(4)]
        before = self.assign(two_cores(), "--hosts", 2, chains=chains)
        self.assertEqual(self.report["added_trees"], 0)
        self.assertGreater(self.revoked_without("core0") + self.revoked_without("core1"), 0)
        self.assertIn("--more-trees", run("validate", self.out).stdout)

        after = self.assign(two_cores(), "--hosts", 2, "--more-trees", chains=chains)
        self.assertEqual([self.revoked_without(core) for core in ("core0", "core1")], [0, 0])
        self.assertNotIn("--more-trees", run("validate", self.out).stdout)
        trunks = [link for link in before["trees"] if "core" in link]
        derived = max(tree for trunk in trunks for tree in before["trees"][trunk])
        for trunk in trunks:
            self.assertEqual([tree for tree in after["trees"][trunk] if tree <= derived], before["trees"][trunk])
        self.assertEqual(self.assign(after, "--hosts", 2, "--more-trees", chains=chains), after)

    def test_no_more_trees_are_added_than_the_switches_have_room_for(self):
        plant = self.assign(two_cores() | {"max_trees": 3}, "--hosts", 2, "--more-trees",
                            chains=[chain("cam0", 100_000, "gpu") | {"sink": "plc0"}])
        self.assertLess(max(max(trees, default=0) for trees in plant["trees"].values()), 3)
        self.assertGreater(self.report["cells_with_one_way"], 0)

    def test_only_a_device_whose_messages_are_all_below_a_frame_is_small(self):
        plant = self.assign(two_ways(), "--hosts", 1)
        self.assertEqual([one["id"] for one in plant["nodes"] if one.get("class") == "small"], ["sensor", "plc"])
        self.assertEqual(node(plant, "idle")["class"], "large")
        talkative = chain("sensor", 100, "cpu")
        talkative["stages"][0]["out_bytes"] = 1_500
        self.assertEqual(node(self.assign(two_ways(), "--hosts", 1, chains=[talkative]), "plc")["class"], "large")

    def test_what_is_stated_stays_and_so_do_the_derived_trees(self):
        plant = two_ways() | {"trees": {f"cam{n}": [1] for n in range(3)}}
        node(plant, "cam0").update({"host": ["cpu0"], "class": "small"})
        node(plant, "idle")["carry_mbps"] = 100
        before, after = run_json("validate", self.write("before.json", plant)), self.assign(plant, "--hosts", 2)
        self.assertEqual(after["links"], before["links"])
        self.assertEqual(after["trees"], after["trees"] | before["trees"])
        self.assertEqual(after["nodes"], [new | old for old, new in zip(before["nodes"], after["nodes"])])
        self.assertNotIn("host", node(after, "idle"))
        self.assertEqual([after["trees"][f"cam{n}"] for n in range(3, 6)], [[0]] * 3)

    def test_the_same_files_give_the_same_result_which_is_final(self):
        first = self.assign(two_ways(), "--hosts", 3)
        self.assertEqual(self.assign(two_ways(), "--hosts", 3), first)
        self.assertEqual(self.assign(first, "--hosts", 1), first)

    def test_without_hosts_a_device_keeps_its_agent(self):
        self.assertEqual(self.assign(two_ways()), run_json("validate", self.folder / "plant.json"))

    def test_a_sink_that_keeps_a_state_gets_one_host(self):
        tracker = chain("cam0", 1_000, "gpu") | {"attached": True}
        tracker["stages"][0] |= {"state_bytes": 100, "program": "track"}
        self.assertEqual(len(node(self.assign(two_ways(), "--hosts", 2, chains=[tracker]), "plc")["host"]), 1)
        self.assertEqual(self.report["short_of_hosts"], ["plc"])
        run("validate", self.out, "-f", self.chains)

    def test_bad_input_writes_nothing(self):
        plant, out = self.write("plant.json", two_ways()), self.folder / "out.json"
        good, bad = self.write("good.json", CHAINS), self.write("bad.json", [chain("nobody", 1, "gpu")])
        for arguments, words in (([bad], "nobody"), ([good, "--hosts", 9], "--hosts"), ([], "chain files")):
            self.assertIn(words, run("assign", plant, *arguments, "--out", out, expect=2).stderr)
            self.assertFalse(out.exists())
