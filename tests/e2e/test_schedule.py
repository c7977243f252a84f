"""`schedule` from end to end: its ledgers pass `verify`, and its counts mean what they say."""
import json
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import harness
from harness import run, run_json

FAMILIES = Path(__file__).resolve().parents[2] / "bench/planner/families.py"


class Schedule(unittest.TestCase):
    def setUp(self):
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.plant, self.scenario, self.ledger = (self.dir / name for name in ("plant.json", "scenario.jsonl", "out"))

    def schedule(self, *more):
        return run_json("schedule", self.plant, self.scenario, "--ledger", self.ledger, *more)

    def test_the_steelworks_keeps_every_chain_through_a_storm_and_the_same_way_each_time(self):
        run_json("generate", self.dir, "--storm")
        report = self.schedule()
        self.assertEqual((report["refused"], report["revoked"]), (0, 0))
        self.assertGreater(report["replaced"], 300)
        audit = run_json("verify", self.plant, self.ledger)
        self.assertEqual((audit["chains"], audit["grants"]), (report["chains"], report["chains"]))
        first = self.ledger.read_bytes()
        self.schedule()
        self.assertEqual(self.ledger.read_bytes(), first)

    def test_only_an_events_own_time_makes_a_scenario(self):
        self.plant.write_text(json.dumps(harness.plant()))
        spec = harness.chain("c", labels={"at_ms": "1", "heartbeat_ms": "100"})
        texts = {"chain.yaml": "# at_ms: 5\n" + "".join(f"{key}: {json.dumps(spec[key])}\n" for key in spec),
                 "chain.json": json.dumps(spec), "chains.json": json.dumps([spec]),
                 "events.yaml": f"- {{at_ms: 0, op: put, chain: {json.dumps(spec)}}}\n"
                                "- {at_ms: 1, op: fail, how: kill, nodes: [edge-1]}\n"}
        for name, text in texts.items():
            (self.dir / name).write_text(text)
            self.assertEqual(run_json("schedule", self.plant, self.dir / name)["chains"], 1, name)

    def test_an_option_does_not_take_the_next_for_its_value(self):
        said = run("schedule", self.plant, self.scenario, "--ledger", "--together", expect=2).stderr
        self.assertIn("--ledger needs a value", said)

    def test_chains_that_are_cut_off_are_revoked_with_the_cause(self):
        run_json("generate", self.dir, "--topology", "line", "--edge-nodes", 80, "--chains", 300, "--seconds", 0)
        with self.scenario.open("a") as scenario:
            print(json.dumps({"at_ms": 1, "op": "fail", "how": "kill", "nodes": ["a0-sw0"]}), file=scenario)
        report = self.schedule()
        revoked = [chain for chain in json.loads(self.ledger.read_text())["chains"] if chain["state"] == "revoked"]
        self.assertEqual(len(revoked), report["revoked"])
        self.assertEqual({chain["reason"] for chain in revoked}, {"path_failed"})
        self.assertTrue(all("a0-sw0" in chain["message"] for chain in revoked))
        run_json("verify", self.plant, self.ledger)

    def test_unlike_plants_are_nearly_full_when_the_refusals_begin(self):
        for name, share in (("leaf-spine", 0.96), ("ring", 0.95), ("mixed-periods", 0.92), ("standby", 0.95)):
            with self.subTest(name):
                subprocess.run([sys.executable, "-B", FAMILIES, self.dir, "7", name], check=True)
                self.plant, self.scenario = self.dir / name / "plant.json", self.dir / name / "scenario.jsonl"
                report = self.schedule()
                run_json("verify", self.plant, self.ledger)
                plant = json.loads(self.plant.read_text())
                refused = {refusal["id"] for refusal in report["refusals"]}
                chains = [json.loads(line)["chain"] for line in self.scenario.read_text().splitlines()]
                held = [chain for chain in chains if chain["id"] not in refused]
                del held[report["admitted_before_30th_refusal"]:]
                work = sum((1 + chain.get("standby", 0)) * chain["stages"][0]["wcet_us"]
                           / chain.get("period_us", plant["cycle_us"]) for chain in held)
                self.assertGreater(work / sum(node.get("lanes", 0) for node in plant["nodes"]), share)

    def test_guards_without_a_proof_fail_verify(self):
        run_json("generate", self.dir, "--edge-nodes", 40, "--chains", 50, "--seconds", 0)
        self.assertEqual(self.schedule("--strategy", "p99-guards")["admitted"], 50)
        self.assertFalse(run_json("verify", self.plant, self.ledger, expect=1)["ok"])

    def test_another_strategy_refuses_what_it_cannot_book_or_plan(self):
        """N1523"""
        layout = harness.plant()
        for node in layout["nodes"]:
            node["carry_mbps"] = 30
        real = harness.chain("real", attached=True, bytes=50_000)
        real["stages"][0]["program"] = "p"
        graph = harness.chain("graph")
        graph["sinks"] = [{"node": graph.pop("sink")}, {"node": graph["source"]}]
        self.plant.write_text(json.dumps(layout))
        report = run_json("schedule", self.plant, "-", "--ledger", self.ledger, "--strategy", "proven-guards",
                          stdin=json.dumps([real, graph]))
        self.assertEqual(report["refused_by_reason"], {"no_room": 1, "impossible": 1})

    def test_a_refusal_names_the_profile_that_was_measured_too_briefly(self):
        """N2782"""
        layout = harness.plant(jitter={"one-second": {"table": [[100, 0.1], [1500, 0.004]]}})
        for node in layout["nodes"]:
            node["pauses"] = "one-second"
        self.plant.write_text(json.dumps(layout))
        report = run_json("schedule", self.plant, "-", stdin=json.dumps(harness.chain("c", deadline_us=500_000)))
        refusal, = report["refusals"]
        self.assertEqual(refusal["reason"], "impossible")
        self.assertIn("the profile one-second ends at a chance of 0.004", refusal["message"])

    def test_an_export_gets_its_grants_back_and_chain_files_come_on_top(self):
        run_json("generate", self.dir, "--edge-nodes", 8, "--chains", 120, "--seconds", 0)
        first = self.schedule()
        self.assertGreater(first["refused"], 0)
        export = self.ledger.read_text()
        held = json.loads(export)["chains"]
        again = run_json("schedule", self.plant, "-", "--ledger", self.ledger, stdin=export)
        self.assertEqual((again["chains"], again["refused"]), (first["chains"], 0))
        self.assertEqual([chain["grants"][0]["hops"] for chain in json.loads(self.ledger.read_text())["chains"]],
                         [chain["grants"][0]["hops"] for chain in held])
        swap = self.dir / "swap.yaml"
        swap.write_text(f"- {json.dumps({**held[0]['spec'], 'id': 'new'})}\n- {{op: retire, id: {held[0]['id']}}}\n")
        both = run_json("schedule", self.plant, self.ledger, swap)
        self.assertEqual((both["chains"], both["retired"], both["refused"]), (first["chains"], 1, 0))

    def test_all_mistakes_of_all_chain_files_are_listed_by_id(self):
        self.plant.write_text(json.dumps(harness.plant()))
        chain = harness.chain
        one, two = self.dir / "one.json", self.dir / "two.jsonl"
        one.write_text(json.dumps([chain("a", source="cam1", period_us=3000), chain("b"), chain("c", on=["egde-2"])]))
        two.write_text(json.dumps(chain("d", release_us=200)) + "\n" + json.dumps(chain("e", priorty=1)) + "\n")
        wanted = (r'one.json: \[0\].source: .*the nearest is "cam-1" \(chain "a"\)',
                  r'one.json: \[0\].period_us: .*periods are 2500 and 5000.* \(chain "a"\)',
                  r'one.json: \[2\].stages\[0\].on\[0\]: .*the nearest is "edge-2" \(chain "c"\)',
                  r'two.jsonl: line 1: release_us: .*the nearest is 250 \(chain "d"\)',
                  r'two.jsonl: line 2: priorty: .*the nearest is "priority".* \(chain "e"\)')
        for command in (["schedule", self.plant], ["validate", self.plant, "-f"]):
            self.assertRegex(run(*command, one, two, expect=2).stderr, r"\A.*" + r"\n.*".join(wanted) + r"\n\Z")

    def test_a_bad_line_is_named_and_no_ledger_is_written(self):
        run_json("generate", self.dir, "--edge-nodes", 40, "--chains", 2, "--seconds", 0)
        with self.scenario.open("a") as scenario:
            print('{"at_ms": 0, "op": "retire"}', file=scenario)
        done = run("schedule", self.plant, self.scenario, "--ledger", self.ledger, expect=2)
        self.assertRegex(done.stderr, r"scenario\.jsonl.*3.*id")
        self.assertFalse(self.ledger.exists())
