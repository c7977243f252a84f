"""What fits is admitted in any order: pictures beside loops, large changeovers, and batches of triggered cameras."""
import json
from pathlib import Path

import harness

CASES = Path(__file__).parent / "fixtures" / "packing"


def case(name):
    lines = (CASES / name / "scenario.jsonl").read_text().splitlines()
    return json.loads((CASES / name / "plant.json").read_text()), [json.loads(line)["chain"] for line in lines]


class Offline(harness.TestCase):
    def schedule(self, plant, chains, *options):
        events = "\n".join(json.dumps({"at_ms": 0, "op": "put", "chain": chain}) for chain in chains)
        files = self.write("plant.json", plant), self.write("scenario.jsonl", events)
        report = harness.run_json("schedule", *files, "--ledger", self.folder / "ledger.json", *options)
        harness.run("verify", files[0], self.folder / "ledger.json")
        return report

    def refused(self, *arguments):
        return [refusal["id"] for refusal in self.schedule(*arguments)["refusals"]]


class SlowChainsFirst(Offline):
    def test_pictures_that_overlap_leave_room_for_a_loop(self):
        self.assertEqual(self.refused(*case("stacked-frames")), [])

    def test_a_video_on_a_slow_link_leaves_slots_out_for_a_loop(self):
        self.assertEqual(self.refused(*case("whole-slots")), [])

    def test_slow_jobs_share_a_node_and_leave_the_last_one_for_a_loop(self):
        self.assertEqual(self.refused(*case("lanes-by-period")), [])

    def test_a_generated_campus_holds_nearly_as_much_in_random_order_as_sorted(self):
        harness.run("generate", self.folder / "campus", "--topology", "campus", "--edge-nodes", 50, "--seconds", 0)
        plant, chains = case(self.folder / "campus")
        by_period = sorted(chains, key=lambda one: -one.get("rate_hz", 1e6 / one.get("period_us", plant["cycle_us"])))
        self.assertGreater(self.schedule(plant, chains)["admitted"], 0.97 * self.schedule(plant, by_period)["admitted"])


class LargeChangeovers(Offline):
    """Each is so large that the search cannot try more than its first few orders."""

    @staticmethod
    def job(name, wcet_us, priority, *nodes):
        return harness.chain(name, wcet_us, list(nodes), deadline_us=40_000, priority=priority)

    @staticmethod
    def many_streams():
        return [{"id": f"stream-{n}", "source": "cam-2", "sink": "cam-1", "bytes": 1 + n % 7, "deadline_us": 40_000,
                 "priority": 4 + n % 2} for n in range(2_000)]

    def test_a_video_of_high_priority_does_not_shut_out_the_loops(self):
        plant, (video, loop) = case("whole-slots")
        loops = [loop | {"id": f"loop-{n}", "bytes": 20 + n % 20, "priority": 4 + n % 2} for n in range(470)]
        self.assertEqual(self.refused(plant, [video | {"priority": 9}, *loops], "--together"), [])

    def test_the_order_that_ignores_priority_is_always_tried(self):
        chains = [self.job("free-1", 6_000, 9), self.job("free-2", 6_000, 9), self.job("bound", 6_000, 0, "edge-1")]
        self.assertEqual(self.refused(harness.plant(lanes=1), chains + self.many_streams(), "--together"), [])

    def test_a_higher_priority_puts_out_only_what_is_in_its_way(self):
        chains = [self.job("free", 6_000, 9), self.job("bystander", 6_000, 0, "edge-1"),
                  self.job("in-the-way", 9_500, 0, "edge-3"), self.job("high", 9_000, 8, "edge-3")]
        self.assertEqual(self.refused(harness.plant(lanes=1), chains + self.many_streams(), "--together"),
                         ["in-the-way"])


class TriggeredCameras(Offline):
    """One lane behind one link of 25 Gb/s. All cameras are released at once."""

    @staticmethod
    def cameras(program, count, size, period_us, times):
        return [{"id": f"{program}-{n}", "source": f"{program}-{n}", "sink": "plc", "bytes": size, "release_us": 0,
                 "period_us": period_us, "deadline_us": 2 * period_us,
                 "stages": [{"program": program, "wcet_us": list(times), "out_bytes": 128}]} for n in range(count)]

    @staticmethod
    def plant(chains):
        devices = ["plc", *(chain["source"] for chain in chains)]
        return {"name": "gpu", "cycle_us": 50_000, "slot_us": 50, "jitter": {"late": {"table": [[2_000, 0]]}},
                "nodes": [{"id": "sw", "kind": "switch"}, {"id": "gpu", "kind": "edge", "lanes": 1, "jitter": "late"},
                          *({"id": name, "kind": "device"} for name in devices)],
                "links": [{"id": "uplink", "a": "sw", "b": "gpu", "mbps": 25_000, "jitter": "late"},
                          *({"id": f"to-{name}", "a": "sw", "b": name, "mbps": 10_000} for name in devices)]}

    def test_a_longer_list_admits_no_fewer(self):
        counts = []
        for seats in (1, 4, 6, 8, 12, 16):
            chains = self.cameras("light", 110, 290_000, 10_000, range(600, 600 + 45 * seats, 45))
            counts.append(self.schedule(self.plant(chains), chains)["admitted"])
        self.assertEqual(counts, sorted(counts))
        self.assertGreaterEqual(counts[-1], 100)  # the link carries 104

    def test_two_periods_get_batches_that_leave_each_other_a_gap(self):
        for seats in (8, 16):
            chains = [*self.cameras("heavy", 8, 1_400_000, 25_000, range(2_640, 2_640 + 1_200 * seats, 1_200)),
                      *self.cameras("light", 16, 290_000, 10_000, range(720, 720 + 54 * seats, 54))]
            self.assertEqual(self.refused(self.plant(chains), chains, "--together"), [])


class Survival(Offline):
    def test_a_survival_time_that_no_place_can_keep_is_impossible(self):
        plant, (loop,) = case("survival-out-of-reach")
        loop |= {"period_us": 2_000, "deadline_us": 2_000}
        self.assertEqual(self.refused(plant, [loop | {"survival_us": 6_000}]), [])
        for survival_us in (2_000, 5_999):
            (refusal,) = self.schedule(plant, [loop | {"survival_us": survival_us}])["refusals"]
            self.assertEqual(refusal["reason"], "impossible")
            self.assertIn("the best survival time on offer is 6000 us", refusal["message"])
        self.assertEqual(self.refused(plant, [loop | {"standby": True}]), [])

    def test_a_fallback_starts_late_by_a_part_of_a_period_to_keep_it(self):
        plant, (loop,) = case("survival-out-of-reach")
        for survival_us in (5_000, 30_000):
            self.assertEqual(self.refused(plant, [loop | {"survival_us": survival_us}]), [])
            (status,) = json.loads((self.folder / "ledger.json").read_text())["chains"]
            first, late = (one["hops"][-1]["runs"][0][0] for one in status["grants"] + status["fallbacks"])
            self.assertTrue(0 < (late - first) * plant["slot_us"] < loop["period_us"], status)
            self.assertLessEqual(status["gap_us"], survival_us)
