"""Cameras that give a frame rate instead of a period."""
import csv
import io
import json
import re
import time

import harness

PLANT = harness.plant(hyperperiod_us=100_000)


def camera(name, rate_hz, **fields):
    return harness.chain(name, **{"rate_hz": rate_hz, "deadline_us": 60_000, **fields})


def offer_of(refusal):
    return int(re.search(r"on offer is (\d+) us", refusal["message"])[1])


class Offline(harness.TestCase):
    def schedule(self, plant, specs):
        events = "".join(json.dumps({"at_ms": 0, "op": "put", "chain": spec}) + "\n" for spec in specs)
        self.files = self.write("plant.json", plant), self.folder / "ledger.json"
        report = harness.run_json("schedule", self.files[0], self.write("events.jsonl", events),
                                  "--ledger", self.files[1])
        self.ledger = json.loads(self.files[1].read_text())
        return {chain["id"]: chain for chain in self.ledger["chains"]}, report["refusals"]

    def test_thirty_frames_are_three_instances_in_a_tenth_of_a_second(self):
        chains, _ = self.schedule(PLANT, [camera("a", 30, trigger_us=250)])
        self.assertEqual((chains["a"]["spec"]["period_us"], chains["a"]["booked_hz"]), (100_000, 30))
        self.assertEqual([grant["release_us"] for grant in chains["a"]["grants"]], [250, 33_625, 67_000])
        self.assertNotIn("advice", chains["a"])
        harness.run("verify", *self.files)
        rows = csv.DictReader(io.StringIO(harness.run("export", *self.files).stdout))
        self.assertEqual(sum(row["node"].startswith("edge") and not row["link"] for row in rows), 3)

        for spoil in (lambda grants: grants.pop(), lambda grants: grants[1]["hops"][2]["runs"][0].__setitem__(2, 1)):
            ledger = json.loads(json.dumps(self.ledger))
            spoil(ledger["chains"][0]["grants"])
            verdict = harness.run("verify", self.files[0], self.write("bad.json", ledger), expect=1)
            self.assertIn("instances", verdict.stdout)

    def test_a_short_hyperperiod_books_more_and_says_what_would_book_less(self):
        chains, refusals = self.schedule(harness.plant(), [camera("a", 30), camera("b", 30, deadline_us=7000)])
        self.assertEqual((chains["a"]["booked_hz"], chains["a"]["wait_us"]), (100, 6667))
        self.assertIn("hyperperiod_us of 100000", chains["a"]["advice"])
        self.assertIn("waits up to 6667 us for its turn, or 3334 us with a period_us of 5000", refusals[0]["message"])
        self.assertGreater(offer_of(refusals[0]), 6667 + 1000)

    def test_a_full_plant_of_mixed_rates_is_proven_and_on_time_at_its_tightest(self):
        rates = [30, 60, 29.97, 120, 25, 50, 144]
        specs = [camera(f"c{i}", rates[i % 7], wcet_us=400 + 530 * (i % 11), bytes=1000 + 9000 * (i % 5),
                        standby=i % 13 == 0, protection="edge" if i % 9 == 1 else "none") for i in range(80)]
        _, refusals = self.schedule(PLANT, specs)
        self.assertTrue(refusals)
        self.assertGreater(harness.run_json("verify", *self.files)["compute_booked"], 0.6)
        for chain in harness.run_json("simulate", *self.files, "--cycles", 2000)["chains"]:
            self.assertEqual(chain["on_time"], 2000, chain["id"])

        for rate in rates:
            _, (refusal,) = self.schedule(PLANT, [camera("a", rate, deadline_us=500)])
            self.schedule(PLANT, [camera("a", rate, deadline_us=offer_of(refusal), trigger_us=6500)])
            chain, = harness.run_json("simulate", *self.files, "--cycles", 2000)["chains"]
            self.assertEqual(chain["on_time"], 2000, rate)


class Running(harness.TestCase):
    def await_frames(self, cluster, names, frames=15):
        def on_time(counts):
            return [counts.get(name, {"on_time": 0})["on_time"] for name in names]
        before = on_time(cluster.delivery())
        harness.wait_for(lambda: all(b >= a + frames for a, b in zip(before, on_time(cluster.delivery()))), "frames")
        return cluster.delivery()

    def test_sinks_count_real_frames_through_edits_moves_and_a_repair(self):
        cluster = self.start(PLANT, metered=True)
        specs = {f"at-{rate}": camera(f"at-{rate}", rate) for rate in (25, 29.97, 30, 60)}
        specs["large"] = camera("large", 30, bytes=2_000_000, deadline_us=150_000, source="cam-2", wcet_us=40_000)
        began = time.monotonic()
        first = {name: cluster.put(spec, wait="running") for name, spec in specs.items()}
        self.await_frames(cluster, specs)
        self.assertEqual(cluster.get("/v1/chains/at-30/explain")["grants"][0]["wait_us"], first["at-30"]["wait_us"])

        edited = cluster.put({**first["at-30"]["spec"], "priority": 9})
        self.assertEqual(edited["grants"], first["at-30"]["grants"])
        cluster.put({**specs["at-60"], "bytes": 50_000, "standby": True}, wait="running")
        cluster.put({**specs["at-25"], "bytes": 50_000}, wait="running")
        cluster.cli("drain", harness.edge_nodes(first["large"])[0])
        for name, counts in self.await_frames(cluster, specs).items():
            self.assert_none_lost(cluster, counts, 1e6 / specs[name]["rate_hz"])
            self.assertEqual(counts["missed"]["jitter"], 0, name)
            self.assertLessEqual(counts["cycles"], specs[name]["rate_hz"] * (time.monotonic() - began) + 2, name)

        node = harness.edge_nodes(cluster.status("at-30"))[0]
        cluster.replay([{"at_ms": 0, "op": "fail", "how": "pause", "nodes": [node]}])
        harness.wait_for(lambda: node not in harness.edge_nodes(cluster.status("at-30")), "the repair")
        self.assertLess(self.await_frames(cluster, ["at-30"])["at-30"]["longest_gap_cycles"], 2 * 30)
        cluster.verify()

    def test_a_fallback_carries_the_frames_of_a_dead_node(self):
        cluster = self.start(PLANT, metered=True)
        status = cluster.put(camera("a", 30, protection="edge", deadline_us=200_000), wait="running")
        harness.wait_for(lambda: "protection_missing" not in cluster.status("a"), "its fallback")
        self.await_frames(cluster, ["a"])
        cluster.replay([{"at_ms": 0, "op": "fail", "how": "pause", "nodes": harness.edge_nodes(status)[:1]}])
        gap_us = cluster.status("a")["gap_us"]
        self.assertLessEqual(self.await_frames(cluster, ["a"], 30)["a"]["missed"]["lost"],
                             1 + gap_us * 30 // 10**6 + cluster.stalls.cycles_added_to_gap(1e6 / 30))
        cluster.verify()
