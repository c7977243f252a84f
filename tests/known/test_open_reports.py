"""Exports that are off, and that say so but are not mended."""
import csv
import io

import harness
import test_export as export
from known import demand, expected_failure


class Export(harness.TestCase):
    @expected_failure("N294")
    def test_no_window_is_longer_than_the_reservable_share_of_its_slot(self):
        links = [{**link, "mbps": 2500, "reservable": 0.3} for link in export.PLANT["links"]]
        plant = self.write("plant.json", {**export.PLANT, "links": links})
        spec = {"id": "a", "source": "cam", "sink": "plc", "deadline_us": 1000, "bytes": 10_000, "stages": []}
        harness.run("schedule", plant, self.write("a.json", spec), "--ledger", self.folder / "ledger.json")
        rows = csv.DictReader(io.StringIO(harness.run("export", plant, self.folder / "ledger.json").stdout))
        longest_ns = max(float(row["end_ns"]) - float(row["start_ns"]) for row in rows)
        demand(longest_ns <= 6000, f"one takes {longest_ns:.0f} ns of a slot of 20,000")
