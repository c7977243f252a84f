"""A jump of one controller's monotonic clock moves plant time only if there is no other controller."""
import os
import struct
import time
from pathlib import Path
from unittest import mock

import harness
from harness import wait_for
from test_agent import ask


class SteppedControllers(harness.TestCase):
    def clock_of(self, cluster, index):
        """Restarts a controller, and gives a function that puts its monotonic clock so many seconds ahead."""
        file = self.folder / "clock-step"
        file.write_bytes(bytes(16))
        cluster.kill(cluster.controller(index))
        library = Path(harness.BINARY).with_name("stepped_clock.so")
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library), CLOCK_STEP_FILE=str(file)):
            cluster.restart(cluster.controller(index))
        cluster.wait_ready()

        def step(seconds):
            with file.open("r+b") as opened:
                opened.write(struct.pack("q", round(seconds * 1e9)))
        return step

    def plant_time_s(self, cluster):
        return wait_for(lambda: cluster.get("/v1/cluster")["plant_us"], "plant time") / 1e6

    def steps_of_agents(self, cluster):
        return sum(Path(agent["log"]).read_text().count("has stepped") for agent in cluster.manifest["agents"])

    def await_frames(self, cluster):
        before = cluster.delivery()["c"]["on_time"]
        wait_for(lambda: cluster.delivery()["c"]["on_time"] > before + 100, "frames that are on time")
        cluster.wait_state("c", "running")

    def test_plant_time_jumps_with_a_lone_controllers_clock_and_the_agents_say_so(self):
        cluster = self.start(controllers=1, agents=3)
        step = self.clock_of(cluster, 0)
        cluster.put(harness.chain("c"), wait="running")
        before_s = self.plant_time_s(cluster)
        step(3600)
        self.assertGreater(self.plant_time_s(cluster), before_s + 3600)
        for agent in cluster.manifest["agents"]:
            wait_for(lambda: "Plant time has stepped by 3" in Path(agent["log"]).read_text(), "an agent's remark")
        self.await_frames(cluster)

    def test_a_jump_of_a_followers_clock_reaches_no_agent_and_does_not_last(self):
        cluster = self.start(agents=6)
        follower = (cluster.leader() + 1) % 3
        step = self.clock_of(cluster, follower)
        cluster.put(harness.chain("c"), wait="running")

        def offset_s():
            """The follower's plant time less this host's. Nothing if the answer was too slow to tell."""
            asked = time.monotonic()
            plant_us = cluster.request("GET", "/v1/cluster", controller=follower).body.get("plant_us")
            return plant_us and time.monotonic() - asked < 0.03 and plant_us / 1e6 - asked
        time.sleep(3)  # its agents come back
        before_s = wait_for(offset_s, "plant time")
        steps = self.steps_of_agents(cluster)
        self.assertEqual(ask(cluster.controller(follower), "cut peers"), "ok")
        step(0.12)
        time.sleep(0.5)
        self.assertEqual(ask(cluster.controller(follower), "restore"), "ok")
        wait_for(lambda: (now_s := offset_s()) and abs(now_s - before_s) < 0.06, "the leader's time")
        self.await_frames(cluster)
        self.assertEqual(self.steps_of_agents(cluster), steps)
