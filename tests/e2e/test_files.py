"""The commands that work on files alone: generate, verify, simulate and profile."""
import json
import resource
import unittest

import harness


class FilesTest(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.plant, self.ledger = self.folder / "made/plant.json", self.folder / "ledger.json"
        harness.run("generate", self.folder / "made", "--edge-nodes", 8, "--seconds", 2)
        harness.run("schedule", self.plant, self.folder / "made/scenario.jsonl", "--ledger", self.ledger)
        self.chains = [chain for chain in json.loads(self.ledger.read_text())["chains"] if chain["grants"]]

    def on_time(self, ledger, *options):
        chains = harness.run_json("simulate", self.plant, ledger, "--cycles", 2000, *options)["chains"]
        return sum(chain["on_time"] for chain in chains) / sum(chain["cycles"] for chain in chains)

    def test_a_scheduled_ledger_is_verified_and_on_time(self):
        self.assertEqual(harness.run_json("verify", self.plant, self.ledger)["chains"], len(self.chains))
        self.assertIn("OK", harness.run("verify", self.plant, "-", stdin=self.ledger.read_text()).stdout)
        self.assertGreater(self.on_time(self.ledger), 0.999)

    def test_an_overbooked_ledger_fails_both_checks(self):
        twins = [{**chain, "id": chain["id"] + "b", "spec": {**chain["spec"], "id": chain["id"] + "b"}}
                 for chain in self.chains]
        doubled = self.write("doubled.json", {"chains": self.chains + twins})
        self.assertIn("is overbooked", harness.run("verify", self.plant, doubled, expect=1).stdout)
        self.assertLess(self.on_time(doubled), 0.9)

    def test_a_skewed_clock_causes_misses(self):
        self.assertLess(self.on_time(self.ledger, "--skew", "a0-c0-sw=5000"), 0.9)
        self.assertIn("no node", harness.run("simulate", self.plant, self.ledger, "--skew", "x=1", expect=2).stderr)

    def test_a_malformed_grant_is_a_fault_and_a_malformed_file_is_bad_input(self):
        self.chains[1]["grants"][0]["hops"][0]["runs"][0][1] = 10 ** 18
        broken = self.write("broken.json", {"chains": self.chains})
        [fault] = harness.run_json("verify", self.plant, broken, expect=1)["faults"]
        self.assertIn("chains[1].grants[0].hops[0].runs[0][1]", fault)
        refusal = harness.run("verify", self.plant, self.plant, expect=2).stderr
        self.assertIn(f"{self.plant}: chains: is missing", refusal)

    def test_a_profile_fits_a_plant_and_says_when_its_samples_are_too_few(self):
        samples = self.write("delays.csv", "delay_us,count\n10,290000\n100,10000\n200,0\n")
        self.assertIn("Too few samples", harness.run("profile", samples, "--hops", 9).stdout)
        found = harness.run_json("profile", samples, "--hops", 6, "--name", "noisy-hop")
        self.assertTrue(found["enough"])
        plant = json.loads(self.plant.read_text())
        plant["jitter"].update(found["jitter"])
        result = harness.run_json("schedule", self.write("measured.json", plant), self.folder / "made/scenario.jsonl",
                                  "--ledger", self.ledger)
        self.assertEqual(result["refused"], 0)

    @unittest.skipIf(harness.SANITIZED, "a sanitizer reserves terabytes of addresses")
    def test_n1658_chains_in_json_lines_have_a_limit(self):
        lines = self.write("many.jsonl", '{"op":"retire","id":"a"}\n' * 2_000_001)
        done = harness.run("validate", self.plant, "-f", lines, expect=2,
                           preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, (1 << 29, 1 << 29)))
        self.assertIn("more than 2000000 changes", done.stderr)

    def test_hostile_files_are_refused_under_a_memory_cap(self):
        def cap():
            resource.setrlimit(resource.RLIMIT_AS, (1 << 30, 1 << 30))
        for name, text in (("deep.json", "[" * 10 ** 7), ("deep.yaml", "[" * 10 ** 7),
                           ("wide.json", ("[" + "0," * 900_000) * 20)):
            refusal = harness.run("verify", self.write(name, text), self.ledger, expect=2, preexec_fn=cap).stderr
            self.assertRegex(refusal, f"{name}: .*(limit|more than)")
