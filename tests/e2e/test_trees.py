"""What the trees of passive switches offer, that they never change by themselves, and that chains keep to them."""
import copy
import hashlib
import json
import random
from collections import Counter

from harness import run, run_json
from test_passive_switches import Planned, camera, funnel, segments

from checker.trees import trees_by_link


def network(trunks):
    """Passive switches with these trunks, each of two numbers and a speed."""
    names = sorted({f"sw{end}" for trunk in trunks for end in trunk[:2]})
    return {"cycle_us": 10_000, "slot_us": 125,
            "nodes": [{"id": name, "kind": "switch", "passive": True, "buffer_bytes": 1_000_000} for name in names],
            "links": [{"id": f"t{index}", "a": f"sw{a}", "b": f"sw{b}", "mbps": mbps}
                      for index, (a, b, mbps) in enumerate(trunks)]}


def ring(size):
    """It has a camera and a PLC on one switch, and a server on the next."""
    plant = network([(index, (index + 1) % size, 1_000) for index in range(size)])
    plant["nodes"] += [{"id": "cam0", "kind": "device"}, {"id": "plc", "kind": "device"},
                       {"id": "server", "kind": "edge", "lanes": 4}]
    plant["links"] += [{"id": end, "a": end, "b": at, "mbps": 10_000}
                       for end, at in (("cam0", "sw0"), ("plc", "sw0"), ("server", "sw1"))]
    return plant


def random_trunks(dice):
    """Chains of switches, most of which end at an earlier switch."""
    trunks, count = [(0, 1, 1_000)], 2
    for _ in range(dice.randint(0, 7)):
        stops = [dice.randrange(count), *range(count, count + dice.choice([0, 0, 1, 2, 9, 20]))]
        stops += [dice.randrange(count)] * (dice.random() < 0.8)
        trunks += [(a, b, dice.choice([1_000, 1_000, 10_000])) for a, b in zip(stops, stops[1:]) if a != b]
        count = max(count, max(stops) + 1)
    return trunks


def pieces(plant, names, without=None):
    """How many groups of switches these trunks make, apart from one link or switch."""
    groups = {node["id"]: {node["id"]} for node in plant["nodes"] if node["id"] != without}
    for link in plant["links"]:
        if link["id"] in names and without not in link.values():
            joined = groups[link["a"]] | groups[link["b"]]
            groups.update(dict.fromkeys(joined, joined))
    return len(set(map(id, groups.values())))


class Trees(Planned):
    def trees_of(self, plant):
        """The trees of each trunk, on which the product and the outside checker must agree."""
        trees, outside = run_json("validate", self.write("plant.json", plant))["trees"], trees_by_link(plant)
        self.assertEqual(trees, {name: sorted(outside[name]) for name in trees})
        return trees

    def assert_lead_around_each_part(self, plant, trees):
        self.assertTrue(all(trees.values()))
        each = [{name for name in trees if number in trees[name]} for number in set().union(*trees.values())]
        self.assertEqual({len(tree) + pieces(plant, tree) for tree in each}, {len(plant["nodes"])})  # so it has no loop
        for part in plant["nodes"] + plant["links"]:
            self.assertIn(pieces(plant, trees, part["id"]), (pieces(plant, tree, part["id"]) for tree in each), part)

    def test_they_lead_around_each_part_and_are_the_same_in_any_order_and_any_release(self):
        digest = hashlib.sha256()
        for dice in map(random.Random, range(40)):
            plant = network(random_trunks(dice))
            trees = self.trees_of(plant)
            self.assert_lead_around_each_part(plant, trees)
            digest.update(json.dumps([trees, self.trees_of(plant | {"max_trees": 5})], sort_keys=True).encode())
            dice.shuffle(plant["nodes"])
            plant["links"] = [link | {"a": link["b"], "b": link["a"]} for link in reversed(plant["links"])]
            self.assertEqual(self.trees_of(plant), trees)
        # Users' switches are configured with such trees. Once this is released, it must never change.
        self.assertEqual(digest.hexdigest()[:16], "82f01a4ccbb876f1")

    def test_stated_ones_stay_as_they_are_when_cables_come_and_go(self):
        for dice in map(random.Random, range(40)):
            trunks = random_trunks(dice)
            stated = self.trees_of(network(trunks))
            count = len(set().union(*stated.values()))
            plant = network([*trunks, *((dice.choice(trunks)[end], 999, 1_000) for end in (0, 1)), (0, 1, 2_500)])
            if dice.random() < 0.5:
                del stated[plant["links"].pop(0)["id"]]
            trees = self.trees_of(plant | {"trees": stated})
            self.assertEqual({name: [tree for tree in trees[name] if tree < count] for name in stated}, stated)
            self.assert_lead_around_each_part(plant, trees)
            self.assertEqual(self.trees_of(plant | {"trees": trees}), trees)

    def test_mistakes_in_them_are_named(self):
        for plant, words in ((ring(3) | {"trees": {"t0": [4], "t1": [4], "t2": [4]}}, "tree 4 has a loop"),
                             (ring(3) | {"trees": {"t7": [0]}}, 'has no link "t7"'),
                             (ring(3) | {"trees": {"t0": [2]}, "max_trees": 2}, "trees.t0[0]"),
                             (ring(300), "max_trees")):
            self.assertIn(words, run("validate", self.write("plant.json", plant), expect=2).stderr)
        self.assertEqual(len(self.trees_of(ring(300) | {"max_trees": 4})), 300)

    def test_a_ring_has_a_way_around_a_cut_unless_it_keeps_one_spanning_tree(self):
        events = [{"at_ms": 0, "op": "put", "chain": camera(0, 1_000, deadline_us=200_000, protection="full")},
                  {"at_ms": 1, "op": "fail", "how": "kill", "links": ["t0"]}]
        for stated, survives in (({}, True), ({"trees": {"t9": []}}, False)):
            self.plan(ring(30) | stated, events[:1])
            self.assertEqual("t0" not in self.ledger["chains"][0]["exposed"]["links"], survives)
            self.assertEqual(self.plan(ring(30) | stated, events)["chains"], survives)

    def test_chains_spread_over_parallel_trunks(self):
        plant = ring(2)
        plant["links"] += [plant["links"][0] | {"id": name} for name in ("t2", "t3")]
        self.plan(plant, [camera(0, 700_000, id=f"c{index}") for index in range(4)])
        self.assertEqual(Counter(segments(status)[0]["tree"] for status in self.ledger["chains"]), Counter(range(4)))

    def test_a_segment_needs_no_tree_but_must_be_a_way(self):
        self.plan(ring(3), [camera(0)])
        for segment in segments(self.ledger["chains"][0]):
            del segment["tree"]
        run("verify", self.files[0], self.write("bare.json", self.ledger))
        self.assert_both_checks_fail(ring(3) | {"trees": {"t0": []}}, self.ledger, "is not one of the ways")


class Packets(Planned):
    def test_reserved_frames_leave_room_for_keep_alives(self):
        self.assertEqual(self.plan(funnel(1), [camera(0, 1_050_000)])["chains"], 1)
        ledger = copy.deepcopy(self.ledger)
        segments(ledger["chains"][0])[0]["runs"][0][2] = 14_840  # 95% of the link is 14,843
        self.assert_both_checks_fail(self.plant, ledger, "keep-alives")
        self.assertEqual(self.plan(funnel(1), [camera(0, 1_110_000)])["refused_by_reason"], {"impossible": 1})

    def test_jumbo_frames_carry_more_and_keep_their_bounds(self):
        stages = [{"program": "model", "wcet_us": 500, "out_bytes": 64}]
        chains = [camera(index, 255_000, attached=True, stages=stages) for index in range(4)]
        self.assertEqual(self.plan(funnel(), chains)["chains"], 3)
        self.assertEqual(self.plan(funnel() | {"mtu": 9_000}, chains)["chains"], 4)
        packets = self.simulate()["packets"]
        self.assertEqual((packets["sent"], packets["dropped"], self.late_chains()), (200 * 4 * 30, 0, []))
        self.assertLessEqual(packets["longest_stay"], 1)
        self.assert_both_checks_fail(funnel(port_buffer_bytes=50_000) | {"mtu": 9_000}, self.ledger, "port_buffer")
