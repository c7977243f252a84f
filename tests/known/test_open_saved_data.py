"""Open bugs of the ways back from a disaster."""
import time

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
