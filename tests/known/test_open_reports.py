"""Exports and answers that are off."""
import csv
import io
import os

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


class Answers(harness.TestCase):
    @expected_failure("N2346")
    def test_a_cancelled_timed_change_is_not_what_was_last_applied(self):
        cluster = self.start(controllers=1, agents=1)
        applied = cluster.put(harness.chain("c"), wait="running")["applied"]
        cluster.cli("apply", "-f", self.write("c.json", harness.chain("c", 2000)), "--at", "+24h")
        cluster.call("DELETE", f"/v1/changeovers/{cluster.get('/v1/changeovers')['changeovers'][0]['at']}")
        harness.wait_for(lambda: "next" not in cluster.status("c"), "the cancel")
        demand(cluster.status("c")["applied"] == applied, "`applied` is that of the change which never came")

    @expected_failure("N2486")
    def test_a_ledger_with_other_agents_has_another_etag(self):
        cores = os.sched_getaffinity(0)
        if len(cores) < 2:
            self.skipTest("the agent must be able to lose a core")
        cluster = self.start(controllers=1, agents=1)
        harness.wait_for(lambda: cluster.get("/v1/ledger").get("agents"), "the agent's timing")
        before, agent = cluster.request("GET", "/v1/ledger"), cluster.agent("edge-1")
        cluster.kill(agent)
        os.sched_setaffinity(0, {min(cores)})
        self.addCleanup(os.sched_setaffinity, 0, cores)
        cluster.restart(agent)
        harness.wait_for(lambda: cluster.get("/v1/ledger")["agents"] != before.body["agents"], "its new timing")
        demand(cluster.request("GET", "/v1/ledger").headers["ETag"] != before.headers["ETag"], "the ETag is the same")
