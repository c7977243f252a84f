"""No agent's monotonic clock moves plant time, whichever controllers have just restarted. A wall clock that has been
set right counts at once."""
import datetime
import struct
import time

from local_cluster import preloading
from test_manual import ManualTest, job

STEPS_S = (0.5, 5, 3600)
# Less than the least step, and more than a reading can be late on a busy machine.
TOLERANCE_S = 0.25


class SteppedClocks(ManualTest):
    def setUp(self):
        self.step_file = self.cluster.folder / "clock-step"
        self.stepped_s = 0
        agent = self.cluster.agent_of("spare-4")
        agent.end()
        self.step_file.write_bytes(bytes(8))
        agent.start(**preloading("stepped_clock.so"), CLOCK_STEP_FILE=str(self.step_file))
        self.run_chain("bystander", job("safe-1"))
        self.await_frames("bystander")
        self.offset_s = self.until(self.plant_time_less_host_time)

    def step(self, seconds):
        self.stepped_s += seconds
        with self.step_file.open("r+b") as file:
            file.write(struct.pack("q", round(self.stepped_s * 1e9)))

    def plant_time_less_host_time(self):
        """Nothing if the answer was slow."""
        before = time.monotonic()
        plant_us = self.expect(200, "GET", "/v1/cluster").get("plant_us")
        return plant_us and time.monotonic() - before < TOLERANCE_S / 4 and plant_us / 1e6 - before

    def assert_time_stands(self):
        self.until(lambda: not self.cluster.idle_controllers())
        self.await_frames("bystander", 50)
        for _ in self.cluster.controllers:
            self.assertAlmostEqual(self.until(self.plant_time_less_host_time), self.offset_s, delta=TOLERANCE_S)

    def test_just_after_each_controller_has_restarted(self):
        for controller, seconds in zip(self.cluster.controllers, STEPS_S):
            controller.end()
            controller.start()
            self.step(seconds)
            self.assert_time_stands()
        self.assert_lost_nothing("bystander")

    def test_while_all_controllers_are_down(self):
        with self.controllers_down():
            self.step(STEPS_S[-1])
            time.sleep(1)
        self.assert_time_stands()
        self.assert_lost_nothing("bystander")


class WallClocks(ManualTest):
    def test_a_time_that_is_set_just_after_the_clock_is_read_by_the_new_clock(self):
        step_file = self.cluster.folder / "wall-step"
        step_file.write_bytes(struct.pack("qq", 0, -600 * 10 ** 9))
        self.cluster.controllers[0].end()
        self.cluster.controllers[0].start(**preloading("stepped_clock.so"), CLOCK_STEP_FILE=str(step_file))
        self.until(lambda: not self.cluster.idle_controllers())
        time.sleep(5)  # a reader that extrapolates has learned the clock's rate by now
        with step_file.open("r+b") as file:
            file.write(bytes(16))
        at = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=1800)
        changes = [{"op": "put", "chain": {"id": "later", **job("safe-1")}}]
        self.expect(200, "POST", "/v1/changeovers", {"at": at.isoformat(), "changes": changes}, to=0)
        [changeover] = self.expect(200, "GET", "/v1/changeovers")["changeovers"]
        plant_us = self.until(lambda: self.expect(200, "GET", "/v1/cluster").get("plant_us"))
        self.assertAlmostEqual((changeover["at_us"] - plant_us) / 1e6, 1800, delta=120)
