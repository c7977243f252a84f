"""Slips in times, labels and files get the right result, or a refusal that names the cause."""
import datetime
import os
import shutil
import subprocess
import unittest
from pathlib import Path

import harness
from harness import chain

EXAMPLES = Path(__file__).parents[2] / "examples"
BERLIN = "CET-1CEST,M3.5.0,M10.5.0/3"


class Slips(harness.TestCase):
    def test_a_time_is_read_in_the_zone_that_date_would_use(self):
        cluster = self.start(controllers=1)
        file = self.write("c.json", chain("c"))

        def plan(zone, at, *options, expect=1):
            return cluster.cli("plan", "-f", file, "--at", at, *options, expect=expect, env={**os.environ, "TZ": zone})
        day = datetime.date.today() + datetime.timedelta(days=3)
        for zone, at, utc in (("JST-9", f"{day} 15:00", "06:00"), ("<-03>3", f"{day}T03:00", "06:00"),
                              ("JST-9", f"{day} 08:30+02:00", "06:30"), ("Nowhere/Land", f"{day} 01:00 -0500", "06:00"),
                              ("JST-9", f"{day} 06:00 UTC", "06:00")):
            self.assertIn(f'"at":"{day}T{utc}:00.000Z"', plan(zone, at, "-o", "json").stdout)
        hour = (datetime.datetime.now(datetime.timezone.utc).hour + 12) % 24
        self.assertIn(f" {(hour + 7) % 24:02}:00:00 JST", plan("JST-9", f"{hour:02}:00+02:00").stdout)
        self.assertIn(f" {hour:02}:00:00 JST", plan("JST-9", f"{hour:02}:00").stdout)
        self.assertIn('TZ="Europe/Berln" is no time zone', plan("Europe/Berln", "06:00", expect=2).stderr)
        for night in ("2027-03-28 02:30", "2026-10-25 02:30"):
            self.assertIn("give its offset", plan(BERLIN, night, expect=2).stderr)
            cluster.cli("history", "--since", night + "+02:00", env={**os.environ, "TZ": BERLIN})

    def test_a_label_is_not_misspelt_in_a_spec_nor_later_in_the_plant(self):
        layout = harness.plant()
        edges = [node for node in layout["nodes"] if node["kind"] == "edge"]
        edges[0]["labels"] = ["t4", "tesla", "a40"]
        cluster = self.start(layout, controllers=1)

        def timed(**times):
            return chain("c", stages=[{"wcet_us": 500, "out_bytes": 64, "wcet_us_on": times}])
        for typed, meant in (("T4", "t4"), ("t-4", "t4"), ("telsa", "tesla")):
            self.assertIn(f'write "{meant}"', cluster.put(timed(**{typed: 3000}), expect=400)["message"])
        applied = cluster.cli("apply", "-f", self.write("c.json", timed(t4=3000, a30=2000)))
        self.assertIn('no edge node has the label "a30"', applied.stderr)
        edges[1]["labels"] = ["T4"]
        self.assertIn('chain c, the time for "t4"', cluster.call("PUT", "/v1/plant", layout, expect=400)["message"])

    def test_the_examples_sheets_and_scenario_work_and_own_columns_are_named(self):
        self.assertIn('descriptions: "Asset tag"', harness.run("validate", EXAMPLES / "sheets/plant.yaml").stderr)
        result = harness.run_json("schedule", EXAMPLES / "sheets/plant.yaml", EXAMPLES / "scenario.jsonl")
        self.assertEqual(result["refused"], 0)
        self.assertIn("is empty", harness.run("schedule", EXAMPLES / "plant.json", self.write("none.jsonl", ""),
                                              expect=2).stderr)

    @unittest.skipIf(harness.SANITIZED, "a sanitizer does not bear strace")
    @unittest.skipUnless(shutil.which("strace"), "strace is not installed")
    def test_a_backup_is_saved_only_once_its_folder_is_synced(self):
        cluster = self.start(controllers=1)
        traced = subprocess.run(["strace", "-y", "-e", "trace=fsync,/^rename", harness.BINARY, "backup",
                                 self.folder / "saved", "--dir", cluster.dir], capture_output=True, text=True)
        self.assertRegex(traced.stderr, rf"fsync\(.*saved.*\nrename.*\nfsync\(\d+<{self.folder.resolve()}>\)")
