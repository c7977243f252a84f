"""`export`: timetables as CSV and in TSNKit's form."""
import csv
import io
import itertools
import json
from collections import defaultdict

import harness

# A slot of 20 us carries 2,500 bytes, or 25,000 on the fast link.
PLANT = {"name": "cell", "cycle_us": 1000, "slot_us": 20, "hyperperiod_us": 2000,
         "nodes": [{"id": "sw", "kind": "switch"}, {"id": "edge", "kind": "edge", "lanes": 1},
                   {"id": "cam", "kind": "device"}, {"id": "plc", "kind": "device"}],
         "links": [{"id": "in", "a": "cam", "b": "sw", "mbps": 1000, "delay_us": 2},
                   {"id": "out", "a": "sw", "b": "plc", "mbps": 1000, "delay_us": 2},
                   {"id": "fast", "a": "sw", "b": "edge", "mbps": 10000, "delay_us": 2}]}


def status(name, size, paths, stages=()):
    """Each path has the runs of each hop."""
    places = [{"link": "in", "from": "cam"}, {"link": "out", "from": "sw"}]
    if stages:
        places[1:1] = [{"link": "fast", "from": "sw"}, {"node": "edge"}, {"link": "fast", "from": "edge"}]
    return {"id": name, "state": "running",
            "spec": {"source": "cam", "sink": "plc", "deadline_us": 1500, "bytes": size, "stages": list(stages)},
            "grants": [{"id": number, "release_us": 0, "hops": [{**at, "runs": runs} for at, runs in zip(places, path)]}
                       for number, path in enumerate(paths, 1)]}


def rows_of(text):
    return list(csv.DictReader(io.StringIO(text)))


class ExportTest(harness.TestCase):
    def export(self, chains, *options, expect=0):
        files = self.write("plant.json", PLANT), self.write("ledger.json", {"chains": chains})
        return harness.run("export", *files, *options, expect=expect)

    def windows(self, chains, *options):
        return [(row["chain"], float(row["start_ns"]), float(row["end_ns"]))
                for row in rows_of(self.export(chains, *options).stdout)]

    def test_chains_take_turns_in_a_slot_and_a_chains_own_grants_share_it(self):
        moving = status("a", 958, [[[[1, 1, 1000]], [[3, 1, 1000]]], [[[1, 1, 1000]], [[4, 1, 1000]]]])
        other = status('=b,"2"', 458, [[[[1, 1, 500]], [[3, 1, 500]]]])
        once = [("'=b,\"2\"", 20000, 24000), ("a", 24000, 32000), ("a", 24000, 32000)]
        self.assertEqual(self.windows([moving, other], "--link", "in"),
                         once + [(name, start + 1e6, end + 1e6) for name, start, end in once])

    def test_two_grants_of_a_chain_take_turns_with_different_messages(self):
        chain = status("a", 458, [[[[1, 1, 500]], [[3, 1, 500]]]] * 2)
        chain["grants"][1]["spec"] = {**chain["spec"], "source": "cam-2"}
        chain["grants"][1]["hops"][0] = {"link": "in-2", "from": "cam-2", "runs": [[1, 1, 500]]}
        plant = {**PLANT, "nodes": [*PLANT["nodes"], {"id": "cam-2", "kind": "device"}],
                 "links": [*PLANT["links"], {"id": "in-2", "a": "cam-2", "b": "sw", "mbps": 1000, "delay_us": 2}]}
        files = self.write("plant.json", plant), self.write("ledger.json", {"chains": [chain]})
        rows = rows_of(harness.run("export", *files, "--link", "out").stdout)
        self.assertEqual([(float(row["start_ns"]), float(row["end_ns"])) for row in rows[:2]],
                         [(60000, 64000), (64000, 68000)])

    def test_slots_that_are_held_whole_are_one_window_even_across_the_cycles_end(self):
        chains = [status("a", 3000, [[[[49, 1, 2500], [50, 1, 2500]], [[52, 2, 2500]]]])]
        self.assertEqual(self.windows(chains, "--node", "cam"), [("a", 980e3, 1020e3), ("a", 1980e3, 2020e3)])
        self.export(chains, "--tsnkit", self.folder / "kit")
        gates = rows_of((self.folder / "kit/schedule-GCL.csv").read_text())
        self.assertEqual([(row["start"], row["end"]) for row in gates if row["link"] == "(0, 2)"],
                         [("980000", "1020000"), ("1980000", "2020000"), ("0", "20000")])

    def test_slots_that_are_held_whole_leave_others_the_share_that_is_not_reservable(self):
        plant = {**PLANT, "links": [{**link, "mbps": 10_000, "reservable": 0.5} for link in PLANT["links"]]}
        chains = [status("a", 24_000, [[[[49, 2, 12_500]], [[52, 2, 12_500]]]])]
        files = self.write("plant.json", plant), self.write("ledger.json", {"chains": chains})
        done = harness.run("export", *files, "--node", "cam")
        self.assertIn("On 1 port, windows pass the link's reservable share", done.stderr)
        rows = rows_of(done.stdout)
        self.assertEqual([(float(row["start_ns"]), float(row["end_ns"])) for row in rows],
                         [(0, 11_233.6), (980e3, 990e3), (1000e3, 1_011_233.6), (1980e3, 1990e3)])

    def test_tsnkit_gets_a_stream_for_each_frame_on_each_stretch_of_one_speed(self):
        path = [[[0, 1, 1684]], [[2, 1, 1684]], [[5, 2, 1]], [[7, 1, 84]], [[9, 1, 84]]]
        chains = [status("a", 1600, [path], [{"wcet_us": 40, "out_bytes": 0}]),
                  status("b", 58, [[[[20, 1, 100]], [[22, 1, 100]]]])]
        self.export(chains, "--tsnkit", self.folder / "kit")
        tasks, offsets, gates = (rows_of((self.folder / "kit" / name).read_text())
                                 for name in ("task.csv", "schedule-OFFSET.csv", "schedule-GCL.csv"))
        self.assertEqual([(task["src"], task["dst"], float(task["size"]), int(start["offset"]), int(task["deadline"]))
                          for task, start in zip(tasks, offsets)],
                         [("0", "[1]", 1542, 0, 38000), ("0", "[1]", 142, 0, 38000),
                          ("1", "[2]", 154.2, 40000, 58000), ("1", "[2]", 14.2, 40000, 58000),
                          ("2", "[1]", 8.4, 140000, 38000), ("1", "[3]", 84, 180000, 1318000),
                          ("0", "[3]", 100, 400000, 1098000)])
        # 1,233.6 and 113.6 ns, each up to a tick.
        self.assertIn({"link": "(1, 2)", "queue": "0", "start": "40000", "end": "41500", "cycle": "2000000"}, gates)

    def test_grants_that_wait_for_a_timed_change_are_upcoming_and_not_in_tsnkits_files(self):
        cluster = self.start(controllers=1, agents=1, traffic=0)
        cluster.put(harness.chain("now"), wait="running")
        later = [harness.chain("later"), harness.chain("now", bytes=9000)]
        cluster.cli("apply", "-f", self.write("later.json", later), "--at", "+10m")
        wanted = {("now", "active"), ("now", "upcoming"), ("later", "upcoming")}
        self.assertEqual({(row["chain"], row["phase"]) for row in rows_of(cluster.cli("export").stdout)}, wanted)
        self.assertEqual({(row["chain"], row["phase"]) for table in cluster.cli_json("export")["timetables"]
                          for row in table["windows"]}, wanted)
        kit = cluster.cli_json("export", "--tsnkit", self.folder / "kit")
        self.assertEqual((kit["chains"], kit["streams"]), (1, 4))  # three frames for 4,000 bytes, and the result

    def test_a_ledger_that_is_not_proven_in_whole_frames_is_flagged(self):
        cut = status("a", 1500, [[[[0, 2, 771]], [[3, 2, 771]]]])
        self.assertIn("fails `verify`", self.export([cut], expect=1).stderr)
        cut["grants"][0]["cuts_frames"] = True
        self.assertIn("may cut frames", self.export([cut], "--tsnkit", self.folder / "kit", expect=1).stderr)
        self.assertIn("no node", self.export([], "--node", "nowhere", expect=2).stderr)

    def test_a_full_plants_windows_hold_every_budget_and_never_overlap(self):
        plant, ledger = self.folder / "made/plant.json", self.folder / "full.json"
        harness.run("generate", self.folder / "made", "--edge-nodes", 8, "--chains", 200, "--seconds", 0)
        harness.run("schedule", plant, self.folder / "made/scenario.jsonl", "--ledger", ledger)
        found = harness.run_json("export", plant, ledger)
        booked, listed = defaultdict(int), defaultdict(int)
        for chain in json.loads(ledger.read_text())["chains"]:
            instances = found["cycle_ns"] // 1000 // chain["spec"].get("period_us", 10000)
            for hop in (hop for grant in chain["grants"] for hop in grant["hops"] if "link" in hop):
                booked[hop["from"], hop["link"]] += instances * sum(count * amount for _, count, amount in hop["runs"])
        for table in (table for table in found["timetables"] if "link" in table):
            listed[table["node"], table["link"]] = sum(window["bytes"] for window in table["windows"])
            for one, later in itertools.pairwise(table["windows"]):
                self.assertTrue(one["end_ns"] <= later["start_ns"] + 1e-3 or one["chain"] == later["chain"], table)
        self.assertGreater(len(booked), 20)
        self.assertEqual(listed, booked)

    def test_a_running_cluster_gives_the_same_as_its_files(self):
        cluster = self.start(agents=1)
        cluster.call("PUT", "/v1/chains/a?wait=running", harness.chain("a"))
        live = harness.run("export", "--dir", cluster.dir).stdout
        files = self.write("plant.json", cluster.get("/v1/plant")), self.write("ledger.json", cluster.get("/v1/ledger"))
        self.assertEqual({row["chain"] for row in rows_of(live)}, {"a"})
        self.assertEqual(live, harness.run("export", *files).stdout)
