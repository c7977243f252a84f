"""Plants with hosted devices that hold or keep fewer chains than they could."""
import json

import harness
from known import demand, expected_failure


def two_trunks():
    """Two hosted cameras, and their server behind two parallel trunks."""
    nodes = [{"id": name, "kind": "switch", "passive": True, "buffer_bytes": 4_000_000} for name in ("line", "room")]
    nodes += [{"id": "edge", "kind": "edge", "lanes": 2}]
    nodes += [{"id": name, "kind": "device", "host": ["edge"]} for name in "ab"]
    cables = [("line", "room", 1000)] * 2 + [("edge", "room", 10_000), ("a", "line", 1000), ("b", "line", 1000)]
    return {"cycle_us": 10_000, "slot_us": 125, "nodes": nodes,
            "links": [{"id": f"l{at}", "a": a, "b": b, "mbps": mbps} for at, (a, b, mbps) in enumerate(cables)]}


class HostedPlants(harness.TestCase):
    def schedule(self, plant, events):
        scenario = self.write("events.jsonl", "".join(json.dumps(event) + "\n" for event in events))
        return harness.run_json("schedule", self.write("tried.json", plant), scenario)

    @expected_failure("N2422")
    def test_cameras_that_state_no_tree_use_both_trunks(self):
        specs = [harness.chain(name, source=name, sink=name, bytes=700_000, deadline_us=30_000) for name in "ab"]
        puts = [{"at_ms": 0, "op": "put", "chain": spec} for spec in specs]
        self.assertEqual(self.schedule({**two_trunks(), "trees": {"l4": [1]}}, puts)["chains"], 2)
        demand(self.schedule(two_trunks(), puts)["chains"] == 2, "one is refused beside an idle trunk")

    @expected_failure("N2348")
    def test_most_chains_outlast_one_of_two_core_switches(self):
        harness.run("generate", self.folder, "--topology", "campus", "--hosted", "--edge-nodes", 48, "--seconds", 0,
                    "--chains", 60)
        plant = json.loads((self.folder / "plant.json").read_text())
        puts = list(map(json.loads, (self.folder / "scenario.jsonl").read_text().splitlines()))
        revoked = [self.schedule(plant, [*puts, {"at_ms": 1, "op": "fail", "how": "pause", "nodes": [core]}])["revoked"]
                   for core in ("b0-door0", "b0-door1")]
        demand(max(revoked) < len(puts) / 10, f"of {len(puts)} chains on an almost empty plant, {revoked} are revoked")
