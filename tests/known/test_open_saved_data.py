"""Open bugs of the ways back from a disaster."""
import random
import time
from pathlib import Path

import harness
from harness import run, wait_for
from known import demand, expected_failure


class SavedData(harness.TestCase):
    @expected_failure("N146")
    def test_plant_time_goes_on_when_a_cluster_is_made_anew_beside_running_agents(self):
        cluster = self.start(controllers=1)

        def plant_us():
            return wait_for(lambda: cluster.get("/v1/cluster")["plant_us"], "plant time")

        wait_for(lambda: plant_us() > 2_000_000, "the old cluster to age")
        before_us, since = plant_us(), time.monotonic()
        cluster.kill(cluster.controller(0))
        run("init", "--data-dir", cluster.controller(0)["data_dir"], "--plant", cluster.plant_file, "--replace")
        cluster.restart(cluster.controller(0))
        cluster.wait_ready()
        elapsed_us = (time.monotonic() - since) * 1e6
        demand(plant_us() > before_us + elapsed_us - 500_000,
               "plant time began again, so running agents count nothing and start no attached chain until it is back")

    @expected_failure("N10")
    def test_large_specs_that_never_repeat_do_not_pile_up_in_memory(self):
        cluster = self.start(controllers=1, agents=1)
        chance = random.Random(1)

        def resident_kb_after(puts):
            for _ in range(puts):
                stages = [{"wcet_us": 100, "out_bytes": 50,
                           "wcet_us_on": {chance.randbytes(125).hex(): 100 for _ in range(64)}} for _ in range(8)]
                cluster.put(harness.chain("c", stages=stages))
            return 4 * int(Path(f"/proc/{cluster.controller(0)['pid']}/statm").read_text().split()[1])

        before_kb = resident_kb_after(200)
        each_kb = (resident_kb_after(400) - before_kb) / 400
        # The manual's 1.5 GiB must hold the 250,000 revisions that are kept.
        demand(each_kb * 250_000 < 1.5 * 2 ** 20, f"each revision keeps {each_kb:.0f} KB")
