"""hollowmere-gige-source against Aravis's own fake camera."""
import json
import re
import signal
import sys
import time

import bench
import harness
from harness import wait_for

SIDE = 64
# The fake camera draws a diagonal ramp that moves on by one with each picture.
SINK = f"""
import hollowmere, json
for result in hollowmere.sink("plc-1", "c"):
    picture = bytes(result.payload)
    is_ramp = all(picture[row * {SIDE}:][:{SIDE - 1}] == picture[(row - 1) * {SIDE} + 1:][:{SIDE - 1}]
                  for row in range(1, {SIDE})) and len(set(picture)) > {SIDE}
    print(json.dumps({{"cause": result.cause, "hop": result.hop, "bytes": len(picture), "is_ramp": is_ramp,
                      "corner": picture[0] if picture else None, "instance": result.instance,
                      "lead_us": result.taken_us and result.release_us - result.taken_us}}), flush=True)
"""


class GigeSource(bench.Bench):
    LIBRARY, PROGRAM, FAKE = "aravis-0.8", "hollowmere-gige-source", "fake_camera"

    def source(self, *options):
        return self.spawn("program", self.program, "--node", "cam-1", "--chain", "c", "--camera", "127.0.0.1",
                          "--set", f"Width={SIDE} Height={SIDE}", *options)

    def run_chain(self, *options, size=SIDE * SIDE, plant=None):
        self.camera = self.start_fake()
        self.cluster = self.start(plant or bench.plant(), controllers=1, agents=1)
        self.spawn("sink", sys.executable, "-c", SINK)
        source = self.source(*options)
        self.cluster.put(bench.chain(size))
        return source

    def heard(self, cause, count):
        """Waits for so many words with that cause, and gives all."""
        def enough():
            words = [json.loads(line) for line in self.lines("sink") if line.startswith("{")]
            return sum(word["cause"] == cause for word in words) >= count and words
        return wait_for(enough, f"{count} times the cause {cause}")

    def require_no_silent_loss(self, words):
        """Between two results that are not of neighbouring pictures, the sink has heard of a miss."""
        last = None
        for word in words:
            if word["cause"] is None:
                self.assertTrue(word["is_ramp"] and word["bytes"] == SIDE * SIDE, word)
                self.assertTrue(last is None or word["corner"] == (last + 1) % 255, words)
            if word["cause"] != "nothing":
                last = word["corner"]

    def test_a_slower_camera_has_each_picture_sent_once_and_the_other_periods_skipped(self):
        self.run_chain("--set", "AcquisitionFrameRate=6")
        words = self.heard(None, 10)
        self.require_no_silent_loss(words)
        self.assertIn("nothing", [word["cause"] for word in words])
        self.assertTrue(all(-500_000 < word["lead_us"] < 2_000_000 for word in words if not word["cause"]), words)

    def test_the_sink_hears_of_the_pictures_that_a_faster_camera_loses(self):
        self.run_chain("--set", "AcquisitionFrameRate=25")
        self.heard("failed", 2)
        self.require_no_silent_loss(self.heard(None, 10))
        self.assertIn("faster than the chain", "".join(self.lines("program")))

    def test_a_triggered_camera_takes_one_picture_for_each_period(self):
        self.run_chain("--trigger", "--lead-us", 60_000, "--set", "AcquisitionFrameRate=200")
        words = self.heard(None, 10)
        self.require_no_silent_loss(words)
        self.assertNotIn("nothing", [word["cause"] for word in words])
        self.assertTrue(all(word["lead_us"] <= 61_000 for word in words if not word["cause"]), words)

    def test_a_picture_that_missed_its_turn_does_not_pass_for_the_next(self):
        source = self.run_chain("--trigger", "--lead-us", 60_000, "--set", "AcquisitionFrameRate=200")
        words = self.heard(None, 2)
        for pause_ms in range(160, 260, 10):
            source.send_signal(signal.SIGSTOP)
            time.sleep(pause_ms / 1000)
            source.send_signal(signal.SIGCONT)
            words = self.heard(None, sum(not word["cause"] for word in words) + 4)
        self.require_no_silent_loss(words)

    def test_a_hosted_camera_gets_the_packet_delay_that_explain_shows(self):
        layout = {"cycle_us": bench.PERIOD_US, "slot_us": 500, "jitter": {"host": {"table": [[40_000, 0]]}}, "nodes": [
            {"id": "sw-1", "kind": "switch", "passive": True, "buffer_bytes": 2_000_000},
            {"id": "edge-1", "kind": "edge", "lanes": 1, "jitter": "host"},
            *({"id": name, "kind": "device", "host": ["edge-1"], "jitter": "host"} for name in ("cam-1", "plc-1"))],
            "links": [{"id": name, "a": "sw-1", "b": name, "mbps": 1000} for name in ("edge-1", "cam-1", "plc-1")]}
        self.run_chain("--set", "AcquisitionFrameRate=6 GevSCPSPacketSize=1500", plant=layout)
        self.heard(None, 3)
        [delay] = re.findall(r"packet delay is now (\d+) ns", "".join(self.lines("program")))
        booked = self.cluster.get("/v1/chains/c/explain")["grants"][0]["hops"][0]["packet_delay_ns"]
        self.assertAlmostEqual(int(delay), booked, delta=booked / 100)

    def test_the_camera_sends_only_while_its_chain_has_room_booked(self):
        self.start_fake()
        self.cluster = self.start(bench.plant(), controllers=1, agents=1)
        self.spawn("sink", sys.executable, "-c", SINK)
        self.source("--set", "AcquisitionFrameRate=6")
        wait_for(lambda: len(self.cluster.get("/v1/cluster")["programs"]) == 2, "the programs")
        self.assertNotIn("started", self.lines("fake"))
        for _ in range(2):
            before = "".join(self.lines("sink")).count('"cause": null')
            self.cluster.put(bench.chain(SIDE * SIDE))
            self.heard(None, before + 6)
            self.cluster.call("DELETE", "/v1/chains/c")
            wait_for(lambda: self.lines("fake")[-1] == "stopped", "the camera to stop")

    def test_pictures_that_are_too_large_are_called_so(self):
        self.run_chain("--set", "AcquisitionFrameRate=6", size=100)
        self.assertIn("cam-1", [word["hop"] for word in self.heard("too_large", 2)])
        self.assertIn("larger than the chain's `bytes`", "".join(self.lines("program")))

    def test_it_frees_the_camera_when_it_is_stopped_and_ends_when_the_camera_goes(self):
        source = self.run_chain("--set", "AcquisitionFrameRate=6")
        results = sum(not word["cause"] for word in self.heard(None, 2))
        source.send_signal(signal.SIGTERM)
        self.assertEqual(source.wait(harness.PATIENCE_S), 0)
        source = self.source("--set", "AcquisitionFrameRate=6")
        self.heard(None, results + 6)
        self.camera.kill()
        self.require_exit(source, 1, "has gone")

    def test_mistakes_are_named(self):
        self.require_exit(self.source(), 1, "cannot reach a camera at 127.0.0.1")
        self.start_fake()
        self.require_exit(self.source("--set", "Colour=blue"), 2, "Colour")
        self.require_exit(self.source("--camera", "cam-1"), 2, "cam-1 is no IPv4 address")
        self.require_exit(self.source("--lead-us", "soon"), 2, "--lead-us")
