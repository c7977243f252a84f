"""Answers, exports and times that are off, and that say so but are not mended."""
import csv
import io
import time
from pathlib import Path

import harness
import test_clock_limits
import test_export as export
from harness import chain
from known import demand, expected_failure
from test_agent import ask


class Retries(harness.TestCase):
    @expected_failure("N99")
    def test_a_retry_that_waits_is_told_that_its_spec_ran_also_after_a_restart(self):
        cluster = self.start(controllers=1, agents=1, traffic=0)

        def put():
            return cluster.request("PUT", "/v1/chains/a?wait=running", chain("a"), 0, {"Idempotency-Key": "k"}).body
        self.assertEqual(put()["state"], "running")
        cluster.put(chain("a", priority=7))
        cluster.cli("token", "create", "makes-a-snapshot", "--role", "read")
        cluster.down()
        cluster.up()
        state = put()["state"]
        demand(state == "running", f"the retry says {state}")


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


class Clocks(test_clock_limits.SteppedClock):
    @expected_failure("K30", by_chance=True)
    def test_a_step_of_a_followers_monotonic_clock_does_not_reach_the_agents(self):
        cluster = self.start(agents=6)
        follower = (cluster.leader() + 1) % 3
        step = self.clock_of(cluster, follower)
        time.sleep(3)  # its agents come back

        def steps_of_agents():
            return sum(Path(agent["log"]).read_text().count("has stepped") for agent in cluster.manifest["agents"])

        before = steps_of_agents()
        ask(cluster.controller(follower), "cut peers")  # or the leader's next answer would set it right at once
        step(0.12)
        time.sleep(0.5)
        demand(steps_of_agents() == before, "the agents' plant time stepped too")
