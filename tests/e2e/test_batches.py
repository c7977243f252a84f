"""Stages that run in batches: their lists, the offline commands, and merging on a running cluster."""
import csv
import io
import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import harness

TIMES = [5500, 7000, 8500, 10_000]  # one frame leaves no room for another in a lane, and four fill it


def camera(name, times=TIMES, **fields):
    spec = harness.chain(name, wcet_us=times, **{"deadline_us": 40_000, **fields})
    spec["stages"][0]["program"] = "surface"
    return spec


def put(spec):
    return {"at_ms": 0, "op": "put", "chain": spec}


def batches_of(ledger):
    """The chains in each batch."""
    batches = {}
    for status in ledger["chains"]:
        for hop in (hop for grant in status["grants"] for hop in grant["hops"] if "node" in hop):
            batches.setdefault((hop["node"], hop["runs"][0][0] % 80, hop.get("seats")), []).append(status["id"])
    return list(batches.values())


class Offline(harness.TestCase):
    def schedule(self, events, *options, edges=3):
        self.plant = self.write("plant.json", harness.plant(edges=edges, lanes=1))
        self.ledger = self.plant.with_name("ledger.json")
        scenario = self.plant.with_name("scenario.jsonl")
        scenario.write_text("".join(json.dumps(event) + "\n" for event in events))
        report = harness.run_json("schedule", self.plant, scenario, "--ledger", self.ledger, *options, expect=None)
        harness.run("verify", self.plant, self.ledger)
        return report, json.loads(self.ledger.read_text())

    def test_a_bad_list_says_what_is_wrong(self):
        plant = self.write("plant.json", harness.plant())
        on_label = camera("c", 1000)
        on_label["stages"][0]["wcet_us_on"] = {"gpu": [900, 800]}
        for spec, error in [(camera("c", [3000, 4000, 3900]), "wcet_us[2]: is 3900, but a batch of 3 cannot take less"),
                            (camera("c", []), "stages[0].wcet_us: is empty"),
                            (camera("c", [1000] * 65), "has 65 times; the limit is 64"),
                            (camera("c", [1000, 0]), "stages[0].wcet_us[1]"),
                            (harness.chain("c", [1000, 1200]), 'needs a "program"'),
                            (on_label, "stages[0].wcet_us_on.gpu[1]: is 800")]:
            self.assertIn(error, harness.run("schedule", plant, self.write("c.json", spec), expect=2).stderr)

    def test_a_ledger_with_batches_is_verified_simulated_and_exported(self):
        report, ledger = self.schedule([put(camera(f"c{i}")) for i in range(11)])
        self.assertEqual(sorted(map(len, batches_of(ledger))), [3, 4, 4])
        self.assertEqual(ledger["chains"][0]["spec"]["stages"][0]["wcet_us"], TIMES)
        delivery = harness.run_json("simulate", self.plant, self.ledger, "--cycles", 50, "--seed", 1)["chains"]
        self.assertEqual([chain["on_time"] for chain in delivery], [50] * 11)
        exported = harness.run("export", self.plant, self.ledger).stdout
        rows = [row for row in csv.DictReader(io.StringIO(exported)) if row["batch"]]
        lengths = Counter((row["node"], row["batch"], float(row["end_ns"]) - float(row["start_ns"])) for row in rows)
        self.assertEqual(sorted((length, frames) for (_, _, length), frames in lengths.items()),
                         [(8.5e6, 3), (1e7, 4), (1e7, 4)])

    def test_a_frame_too_many_fails_verify_and_is_lost_in_the_simulation(self):
        _, ledger = self.schedule([put(camera(f"c{i}")) for i in range(4)], edges=1)
        extra = json.loads(json.dumps(ledger["chains"][0]).replace('"c0"', '"extra"'))
        self.ledger.write_text(json.dumps({**ledger, "chains": [*ledger["chains"], extra]}))
        self.assertIn("node edge-1: slot", harness.run("verify", self.plant, self.ledger, expect=1).stdout)
        delivery = harness.run_json("simulate", self.plant, self.ledger, "--cycles", 50, expect=None)["chains"]
        self.assertGreaterEqual(sum(chain["missed"]["lost"] for chain in delivery), 50)

    def test_thinned_out_batches_are_merged(self):
        events = [put(camera(f"c{i}")) for i in range(12)]
        _, full = self.schedule(events)
        gone = [name for batch in batches_of(full) for name in batch[1:]]
        report, ledger = self.schedule(events + [{"at_ms": 1, "op": "retire", "id": name} for name in gone])
        self.assertEqual(list(map(len, batches_of(ledger))), [3])
        self.assertEqual(report["moved_to_merge_batches"], 2)

    def test_a_chain_with_time_to_spare_gives_up_its_seat(self):
        def fixed(name, release_us):
            return put(camera(name, release_us=release_us, deadline_us=11_600))

        events = [fixed("early", 0), *(put(camera(f"c{i}")) for i in range(3)), fixed("late", 5000), fixed("second", 0)]
        self.assertEqual(self.schedule(events, edges=2)[0]["refused"], 1)
        report, _ = self.schedule(events, "--make-room", edges=2)
        self.assertEqual((report["refused"], report["moved_to_make_room"]), (0, 1))

    def test_a_failed_nodes_frames_take_the_free_seats(self):
        events = [put(camera(f"c{i}")) for i in range(8)]
        _, before = self.schedule(events)
        node, = harness.edge_nodes(before["chains"][0])
        report, ledger = self.schedule(events + [{"at_ms": 1, "op": "fail", "how": "kill", "nodes": [node]}])
        self.assertEqual((report["displaced"], report["revoked"]), (4, 0))
        self.assertEqual(list(map(len, batches_of(ledger))), [4, 4])

    def test_generated_programs_state_their_batches(self):
        folder = self.write("unused.json", {}).parent
        harness.run("generate", folder, "--edge-nodes", 8, "--chains", 150, "--seconds", 0, "--programs", 2)
        report = harness.run_json("schedule", folder / "plant.json", folder / "scenario.jsonl",
                                  "--ledger", folder / "ledger.json", expect=None)
        self.assertLess(len(batches_of(json.loads((folder / "ledger.json").read_text()))), report["admitted"] / 3)


class Live(harness.TestCase):
    def assert_lost_nothing(self, cluster, names):
        for name in names:
            self.assert_none_lost(cluster, cluster.delivery()[name])

    def test_batches_are_merged_in_the_background_with_no_lost_cycle(self):
        cluster = self.start(harness.plant(lanes=1), metered=True)
        for index in range(12):
            cluster.put(camera(f"c{index}"), wait="running")
        for batch in batches_of(cluster.verify()):
            for name in batch[1:]:
                cluster.call("DELETE", f"/v1/chains/{name}")
        harness.wait_for(lambda: list(map(len, batches_of(cluster.get("/v1/ledger")))) == [3], "one batch")
        ledger = cluster.verify()
        kept, = batches_of(ledger)
        later = {name: cluster.delivery()[name]["cycles"] + 300 for name in kept}
        harness.wait_for(lambda: all(cluster.delivery()[name]["cycles"] > later[name] for name in kept), "frames")
        is_at_rest = cluster.get("/v1/ledger")["revision"] == ledger["revision"]
        self.assertTrue(is_at_rest or cluster.stalls.may_have_raised_alarms())
        self.assert_lost_nothing(cluster, kept)

    def test_controllers_that_race_for_seats_fill_every_one(self):
        cluster = self.start(harness.plant(lanes=1), agents=1)
        with ThreadPoolExecutor(15) as pool:
            replies = pool.map(lambda i: cluster.request("PUT", f"/v1/chains/c{i}", camera(f"c{i}"), i % 3), range(15))
        self.assertEqual(Counter(reply.status for reply in replies), {200: 12, 409: 3})
        self.assertEqual(list(map(len, batches_of(cluster.verify()))), [4, 4, 4])

    def test_a_batch_is_counted_rehearsed_drained_and_changed_at_a_set_time(self):
        cluster = self.start(harness.plant(lanes=1), metered=True)
        names = [f"c{index}" for index in range(4)]
        for name in names:
            node, = harness.edge_nodes(cluster.put(camera(name), wait="running"))
        self.assertEqual(cluster.cli_json("capacity", "-f", self.write("more.json", camera("more")))["copies"], 8)
        self.assertEqual(len(cluster.cli_json("what-if", node)["replaced"]), 4)

        def has_one_batch_without(text):
            ledger = cluster.get("/v1/ledger")
            return text not in json.dumps(ledger["chains"]) and list(map(len, batches_of(ledger))) == [4]

        cluster.call("POST", "/v1/maintenance", {"action": "drain", "nodes": [node]})
        harness.wait_for(lambda: has_one_batch_without(f'"{node}"'), "the drain")
        retrained = [camera(name, [5000, 6000, 7000, 8000]) for name in names]
        cluster.cli("apply", "-f", self.write("retrained.json", retrained), "--at", "+3s")
        harness.wait_for(lambda: has_one_batch_without(json.dumps(TIMES)), "the change")
        cluster.verify()
        self.assert_lost_nothing(cluster, names)
