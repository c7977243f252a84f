"""`schedule`, `verify` and `simulate --fail` on a plant that is full of protected chains."""
import json
import tempfile
import unittest
from pathlib import Path

import harness
from harness import run, run_json

PERIOD_US = 10_000


class FullPlant(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.layout = harness.plant(edges=5)
        cls.plant, scenario, cls.ledger, cls.spoiled = (folder / name for name in ("plant.json", "puts", "out", "bad"))
        cls.plant.write_text(json.dumps(cls.layout))
        specs = [harness.chain(f"c{i}", 2500, protection="full", deadline_us=[20_000, 100_000][i % 2])
                 for i in range(40)]
        scenario.write_text("".join(json.dumps({"at_ms": 0, "op": "put", "chain": spec}) + "\n" for spec in specs))
        run("schedule", cls.plant, scenario, "--ledger", cls.ledger)
        cls.chains = json.loads(cls.ledger.read_text())["chains"]

    def spoil(self, change):
        chains = json.loads(json.dumps(self.chains))
        change(chains)
        self.spoiled.write_text(json.dumps({"revision": 1, "chains": chains}))
        return run_json("verify", self.plant, self.spoiled, expect=1)["faults"]

    def test_one_node_in_five_is_all_that_protection_costs(self):
        audit = run_json("verify", self.plant, self.ledger)
        self.assertEqual((audit["protected"], audit["lacking_protection"]), (4 * 8, 0))

    def test_no_single_failure_costs_more_than_the_status_says(self):
        for kind in ("nodes", "links"):
            for part in self.layout[kind]:
                rows = run_json("simulate", self.plant, self.ledger, "--fail", part["id"], "--cycles", 200)["chains"]
                for chain, row in zip(self.chains, rows, strict=True):
                    gap_us = row["longest_gap_cycles"] * PERIOD_US
                    if part["id"] in chain["exposed"][kind]:
                        self.assertGreater(gap_us, 900_000, (part["id"], chain["id"]))
                    else:
                        self.assertLessEqual(gap_us, chain["gap_us"], (part["id"], chain["id"]))
        self.assertEqual({chain["gap_us"] for chain in self.chains if chain["spec"]["deadline_us"] == 100_000}, {0})

    def test_verify_finds_a_missing_fallback(self):
        self.assertIn("would not survive the loss of node edge-", self.spoil(lambda c: c[0].pop("fallbacks"))[0])

    def test_a_reserve_that_two_nodes_would_draw_on_at_once_is_overbooked(self):
        def cover_more(chains):
            for chain in chains:
                chain["fallbacks"][0]["covers"]["nodes"].append("cam-2")

        self.assertIn("overbooked", self.spoil(cover_more)[0])
