"""The outside checker's rule for ports is held against `simulate`, on ledgers that no planner has touched.

Each segment gets the least allowance that the rule permits, so a packet that passes it shows the rule to be wrong.
"""
import copy
import random
import sys
from pathlib import Path

import harness
from harness import run_json

sys.path.append(str(Path(__file__).resolve().parents[1] / "faults"))
from check_ledger import _pacer_faults, faults_of  # noqa: E402
from checker.ports import Cabling, Ports  # noqa: E402

SLOT_US, PERIOD_US = 100, 100_000


def ring(switches, ends, **cable):
    """Each end is given by the number of its switch. Trunk rN leads from sN to the next."""
    return {"cycle_us": PERIOD_US, "slot_us": SLOT_US, "small_dscp": 48, "small_pcp": 6,
            "jitter": {"port": {"table": [[0, 0.5], [20, 0]]}},
            "nodes": [{"id": f"s{n}", "kind": "switch", "passive": True, "buffer_bytes": 10**8}
                      for n in range(switches)]
            + [{"id": f"e{index}", "kind": "device"} for index in range(len(ends))],
            "links": [{"id": f"r{n}", "a": f"s{n}", "b": f"s{(n + 1) % switches}", "mbps": 1000, **cable}
                      for n in range(switches)]
            + [{"id": f"l{index}", "a": f"e{index}", "b": f"s{at}", "mbps": 1000, **cable}
               for index, at in enumerate(ends)]}


def stream(name, source, sink, trunks, size, rate, queue):
    """The status of a chain without stages, whose one segment has that rate in bytes a slot."""
    hop = {"from": f"e{source}", "links": [f"l{source}", *(f"r{n}" for n in trunks), f"l{sink}"], "queue_us": 60_000,
           "class": queue, "pacer": 0, "runs": [[0, size // 1500 * 1542 // rate + 2, rate]]}
    return {"id": name, "state": "running", "grants": [{"release_us": 0, "phase": "active", "hops": [hop]}],
            "spec": {"id": name, "source": f"e{source}", "sink": f"e{sink}", "bytes": size, "deadline_us": 200_000}}


def segment_of(status):
    return status["grants"][0]["hops"][0]


def funnel(loops_class):
    """Eight cameras and eight control loops, each on a cable of its own, send over one trunk to one end."""
    return ring(3, [0] * 16 + [1]), [stream(f"c{n}", n, 16, [0], 30_000, 1_300, "large") for n in range(8)] + [
        stream(f"loop{n}", n, 16, [0], 100, 4, loops_class) for n in range(8, 16)]


def circling(seed):
    """All streams go the same way round, so every trunk's level depends on all others."""
    dice = random.Random(seed)
    switches = dice.randint(3, 7)
    ends = [n % switches for n in range(3 * switches)]
    plant, chains = ring(switches, ends, **dice.choice([{}, {"jitter": "port"}, {"other_bytes": 5_000}])), []
    for index in range(30):
        source, length = dice.randrange(len(ends)), dice.randint(1, switches - 1)
        sink = (source + length) % switches + switches * dice.randrange(3)
        size, rate = dice.choice([(100, 20), (1_000, 150), (20_000, 200), (20_000, 700)])
        queue = "small" if dice.random() < (0.8 if size < 1_500 else 0.1) else "large"
        chains.append(stream(f"c{index}", source, sink, [(source + n) % switches for n in range(length)], size, rate,
                             queue))
    return plant, chains


def along_a_line(seed):
    """Hosted cameras on a row of switches all send to one host at its end, so each trunk feeds the next one whole."""
    dice = random.Random(seed)
    switches, cameras = dice.randint(3, 9), dice.randint(2, 10)
    ends = [dice.randrange(switches - 1) for _ in range(cameras)]
    plant, chains = ring(switches, [*ends, switches - 1], **dice.choice([{}, {"jitter": "port"}])), []
    del plant["links"][switches - 1]
    plant["nodes"][-1] |= {"kind": "edge", "lanes": cameras}
    plant["nodes"].append({"id": "plc", "kind": "device"})
    plant["links"].append({"id": "out", "a": f"e{cameras}", "b": "plc", "mbps": 1000})
    for index, at in enumerate(ends):
        queue = dice.choice(["large", "large", "small"])
        plant["nodes"][switches + index] |= {"host": [f"e{cameras}"], "class": queue}
        chains.append(stream(f"c{index}", index, cameras, range(at, switches - 1), 90_000,
                             dice.randint(500, 11_500 // cameras), queue))
        chains[-1]["spec"] |= {"sink": "plc", "stages": [{"wcet_us": SLOT_US, "out_bytes": 1}]}
        chains[-1]["grants"][0]["hops"] += [{"node": f"e{cameras}", "runs": [[900, 1, 1]]},
                                            {"link": "out", "from": f"e{cameras}", "runs": [[901, 1, 84]]}]
    return plant, chains


def crossbar(seed):
    """On one switch, each of a few senders sends to each of many more ends, whose ports share its memory."""
    dice = random.Random(seed)
    senders, sinks = dice.randint(2, 5), dice.randint(8, 14)
    plant = ring(3, [0] * (senders + sinks), **dice.choice([{}, {"jitter": "port"}, {"delay_us": 200}]))
    return plant, [stream(f"c{source}-{sink}", source, senders + sink, [], 30_000, dice.randint(300, 12_000 // sinks),
                          dice.choice(["large", "large", "small"]))
                   for source in range(senders) for sink in range(sinks)]


class Levels(harness.TestCase):
    def tighten(self, plant, chains):
        ports = Ports(plant)
        self.assertEqual(list(faults_of(plant, {"chains": chains})), [])
        for status in chains:
            ports.enter(status)
        for status, least in zip(chains, ports.least_allowances()):
            segment_of(status)["queue_us"] = least
        self.assertEqual(list(faults_of(plant, {"chains": chains})), [])

    def play(self, plant, chains):
        return run_json("simulate", self.write("plant.json", plant), self.write("ledger.json", {"chains": chains}),
                        "--cycles", 20, "--aim", 200, "--threads", 1)["packets"]

    def test_no_packet_passes_the_least_allowance_on_a_ring_and_some_come_close(self):
        stays = []
        for seed in range(12):
            plant, chains = circling(seed)
            self.tighten(plant, chains)
            stays.append(self.play(plant, chains)["longest_stay"])
        self.assertTrue(0.5 < max(stays) <= 1, stays)

    def test_nor_where_hosted_cameras_send_along_a_line(self):
        stays = []
        for seed in range(12):
            plant, chains = along_a_line(seed)
            self.tighten(plant, chains)
            stays.append(self.play(plant, chains)["longest_stay"])
        self.assertTrue(0.5 < max(stays) <= 1, stays)

    def test_no_packet_is_dropped_in_the_least_memory_and_some_are_in_two_thirds_of_it(self):
        dropped = {1: 0, 2 / 3: 0}
        for plant, chains in [make(seed) for make in (circling, along_a_line) for seed in range(6)]:
            self.tighten(plant, chains)
            ports = Ports(plant)
            for status in chains:
                ports.enter(status)
            least = ports.least_memories()
            for share in dropped:
                for node in plant["nodes"]:
                    if node.get("passive") and least[node["id"]]:
                        node["port_buffer_bytes"] = max(int(share * least[node["id"]]), 3 * 1542)
                self.assertEqual(bool(list(faults_of(plant, {"chains": chains}))), share < 1)
                dropped[share] += self.play(plant, chains)["dropped"]
        self.assertEqual(dropped[1], 0)
        self.assertGreater(dropped[2 / 3], 0)

    def test_nor_in_the_least_shared_memory_which_is_far_less_than_the_sum_of_the_ports(self):
        dropped, savings = {1: 0, 1 / 5: 0}, []
        for plant, chains in map(crossbar, range(6)):
            self.tighten(plant, chains)
            ports = Ports(plant)
            for status in chains:
                ports.enter(status)
            together, apart = ports.least_shared_memory("s0")
            savings.append(1 - together / apart)
            for share in dropped:
                plant["nodes"][0]["buffer_bytes"] = int(share * together)
                self.assertEqual(bool(list(faults_of(plant, {"chains": chains}))), share < 1)
                dropped[share] += self.play(plant, chains)["dropped"]
        self.assertGreater(max(savings), 0.4)
        self.assertEqual(dropped[1], 0)
        self.assertGreater(dropped[1 / 5], 0)

    def test_one_microsecond_less_is_a_fault_in_either_class(self):
        plant, chains = funnel("small")
        self.tighten(plant, chains)
        for status in chains[0], chains[-1]:
            segment_of(status)["queue_us"] -= 1
            self.assertRegex(" ".join(faults_of(plant, {"chains": chains})), f"{status['id']} allows")
            segment_of(status)["queue_us"] += 1

    def test_a_loop_in_the_small_class_does_not_wait_for_pictures(self):
        plant, chains = funnel("small")
        self.tighten(plant, chains)
        self.assertLess(4 * segment_of(chains[-1])["queue_us"], segment_of(chains[0])["queue_us"])
        self.assertLessEqual(self.play(plant, chains)["longest_stay"], 1)
        for status in chains:
            segment_of(status)["class"] = "large"
        self.assertTrue(list(faults_of(plant, {"chains": chains})))
        self.assertGreater(self.play(plant, chains)["longest_stay"], 2)

    def test_pictures_wait_for_the_small_class(self):
        plant, chains = funnel("small")
        self.tighten(plant, chains[:8])
        chains[8:] = [stream(f"burst{n}", n, 16, [0], 30_000, 100, "small") for n in range(8, 16)]
        self.assertRegex(" ".join(faults_of(plant, {"chains": chains})), "c0 allows")

    def test_aimed_bursts_meet_where_the_chains_own_phases_keep_them_apart(self):
        plant, chains = funnel("large")
        plant["nodes"][0]["port_buffer_bytes"] = 20_000
        for index, status in enumerate(chains):
            status["grants"][0]["release_us"] = 5_000 * index
            segment_of(status)["runs"][0][0] = 5_000 * index // SLOT_US
        self.assertRegex(" ".join(faults_of(plant, {"chains": chains})), "r0 from s0 can queue")
        self.assertGreater(self.play(plant, chains)["dropped"], 0)
        in_turn = run_json("simulate", self.folder / "plant.json", self.folder / "ledger.json", "--cycles", 20)
        self.assertEqual(in_turn["packets"]["dropped"], 0)

    def test_a_list_still_bounds_each_queue_beside_totals(self):
        plant, chains = funnel("small")
        segment_of(chains[0])["queue_us"] = [1_000, 1_000, 3_000]
        self.assertEqual(list(faults_of(plant, {"chains": chains})), [])
        self.assertLessEqual(self.play(plant, chains)["longest_stay"], 1)
        segment_of(chains[0])["queue_us"] = [1_000, 100, 3_900]
        self.assertRegex(" ".join(faults_of(plant, {"chains": chains})), "r0 from s0 can hold a frame")
        self.assertGreater(self.play(plant, chains)["longest_stay"], 1)

    def test_a_fixed_delay_brings_no_frames_together(self):
        plant, chains = circling(1)
        self.tighten(plant, chains)
        for link in plant["links"]:
            link["delay_us"] = 500
        self.assertEqual(list(faults_of(plant, {"chains": chains})), [])
        self.assertLessEqual(self.play(plant, chains)["longest_stay"], 1)

    def test_n2805_a_fallback_shares_its_cameras_pacer_with_its_own_grant_and_not_with_the_next(self):
        plant, (status, *_) = along_a_line(1)

        def clashes(fallback_phase, protected, fallback_slots):
            def other(slots, **fields):
                grant = copy.deepcopy(status["grants"][0]) | fields
                grant["hops"][0]["runs"][0][1] += slots
                return grant

            moving = status | {
                "grants": [other(0, id=3), other(5, id=1, phase="draining")],
                "fallbacks": [other(fallback_slots, id=2, phase=fallback_phase, covers={"nodes": [], "links": []},
                                    grant=protected)]}
            return any("pacer" in fault for fault in faults_of(plant, {"chains": [moving]}))

        self.assertEqual([clashes("draining", 1, slots) for slots in (0, 5)], [True, False])
        for phase in "active", "draining":  # one that is replaced drains while its grant stays
            self.assertEqual([clashes(phase, 3, slots) for slots in (0, 5)], [False, True])

    def test_n3024_a_hosted_cameras_picture_serves_two_grants_that_begin_together(self):
        plant, (status, *_) = along_a_line(1)
        camera = next(node for node in plant["nodes"] if node["id"] == status["spec"]["source"])

        def clashes(later=0, longer=0):
            repair = copy.deepcopy(status["grants"][0]) | {"id": 2, "phase": "installing"}
            repair["hops"][0]["runs"][0][0] += later
            repair["hops"][0]["runs"][0][1] += longer
            both = status | {"grants": [repair, *status["grants"]]}
            return bool(list(_pacer_faults(plant, Cabling(plant), both)))

        self.assertFalse(clashes(longer=5))
        self.assertTrue(clashes(later=1))
        self.assertTrue(clashes(longer=100_000))
        del camera["host"]
        self.assertTrue(clashes(longer=5))

    def test_a_class_that_nothing_marks_is_a_fault(self):
        plant, chains = funnel("small")
        del plant["small_dscp"], plant["small_pcp"]
        self.assertRegex(" ".join(faults_of(plant, {"chains": chains})), "loop8 has a segment from e8 in a class")
