"""hollowmere-gige-source against Aravis's own fake camera."""
import itertools
import json
import re
import signal
import socket
import struct
import subprocess
import sys
import time

import bench
import harness
from harness import wait_for
from hollowmere import now_us
from scripted_agent import Agent

SIDE = 64
MADE, GAVE_UP, HAD_NOTHING = range(3)
CONTROL, DESTINATION = 0xa00, 0xd18
# The fake camera draws a diagonal ramp that moves on by one with each picture.
SINK = f"""
import hollowmere, json
for result in hollowmere.sink("plc-1", "c"):
    picture = bytes(result.payload)
    is_ramp = all(picture[row * {SIDE}:][:{SIDE - 1}] == picture[(row - 1) * {SIDE} + 1:][:{SIDE - 1}]
                  for row in range(1, {SIDE})) and len(set(picture)) > {SIDE}
    print(json.dumps({{"cause": result.cause, "hop": result.hop, "bytes": len(picture), "is_ramp": is_ramp,
                      "corner": picture[0] if picture else None, "instance": result.instance,
                      "tag": int.from_bytes(result.tag, "little"),
                      "exposed_us": int.from_bytes(picture[:8], "little"), "taken_us": result.taken_us,
                      "lead_us": result.taken_us and result.release_us - result.taken_us}}), flush=True)
"""


def hosted_plant(period_us=bench.PERIOD_US):
    return {"cycle_us": period_us, "slot_us": 500, "jitter": {"host": {"table": [[40_000, 0]]}}, "nodes": [
        {"id": "sw-1", "kind": "switch", "passive": True, "buffer_bytes": 2_000_000},
        {"id": "edge-1", "kind": "edge", "lanes": 1, "jitter": "host"},
        *({"id": name, "kind": "device", "host": ["edge-1"], "jitter": "host"} for name in ("cam-1", "plc-1"))],
        "links": [{"id": name, "a": "sw-1", "b": name, "mbps": 1000} for name in ("edge-1", "cam-1", "plc-1")]}


def write_register(sender, address, value):
    """Returns whether the camera has obeyed."""
    sender.sendto(struct.pack(">BBHHHII", 0x42, 1, 0x82, 8, 1, address, value), ("127.0.0.1", 3956))
    return sender.recv(100)[:2] == bytes(2)


class GigeSource(bench.Bench):
    LIBRARY, PROGRAM, FAKE = "aravis-0.8", "hollowmere-gige-source", "fake_camera"

    def source(self, *options, **environment):
        return self.spawn("program", *bench.UNPRIVILEGED, self.program, "--node", "cam-1", "--chain", "c", "--camera",
                          "127.0.0.1", "--set", f"Width={SIDE} Height={SIDE}", *options, **environment)

    def start_timed_camera(self, *quirks):
        self.camera = self.spawn("fake", sys.executable, bench.HERE / "timed_camera.py", *quirks)
        wait_for(lambda: "ready" in self.lines("fake"), "the camera")

    def run_chain(self, *options, size=SIDE * SIDE, plant=None, quirks=None, **spec):
        """With `quirks`, the camera is timed_camera.py with those options."""
        if quirks is None:
            self.camera = self.start_fake()
        else:
            self.start_timed_camera(*quirks)
        self.cluster = self.start(plant or bench.plant(), controllers=1, agents=1)
        self.spawn("sink", sys.executable, "-c", SINK)
        source = self.source(*options)
        self.cluster.put({**bench.chain(size), **spec})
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

    def with_times(self, words):
        """A camera's first pictures have no time if they come in a stall of the machine, but all later ones have."""
        good = [word for word in words if not word["cause"]]
        timed = list(itertools.dropwhile(lambda word: not word["taken_us"], good))
        self.assertGreaterEqual(len(timed), len(good) - 2, words)
        self.assertTrue(all(word["taken_us"] for word in timed), words)
        return timed

    def test_a_slower_camera_has_each_picture_sent_once_and_the_other_periods_skipped(self):
        self.run_chain("--set", "AcquisitionFrameRate=6")
        words = self.heard(None, 10)
        self.require_no_silent_loss(words)
        self.assertIn("nothing", [word["cause"] for word in words])
        self.assertTrue(all(-500_000 < word["lead_us"] < 2_000_000 for word in self.with_times(words)), words)

    def test_a_chain_with_a_trigger_gets_each_picture_of_a_burst_by_its_number_and_hears_of_those_lost(self):
        dropped = range(9, 900, 12)
        self.run_chain("--set", "AcquisitionFrameRate=1", plant=hosted_plant(), deadline_us=2_000_000,
                       quirks=["--burst", "6", "--drop", *dropped], trigger={"min_gap_us": 100_000, "burst": 6})

        def two_bursts_without_a_stall():
            words = self.heard("failed", 1)
            told = [(word["tag"], word["cause"]) for word in words]
            wanted = [[(tag, "failed" if tag == one else None) for tag in range(one - 8, one + 4)] for one in dropped]
            return any(told[at:at + 12] in wanted for at in range(len(told))) and words
        words = wait_for(two_bursts_without_a_stall, "two whole bursts")
        tags = [word["tag"] for word in words]
        self.assertEqual([word for word in words if word["tag"] in dropped and not word["cause"]], [])
        # A stall of the machine makes the source let go of the camera, and start it anew.
        if self.lines("fake").count("started") == 1:
            self.assertEqual(tags, list(range(tags[0], tags[0] + len(tags))))
        self.assertTrue(all(word["taken_us"] for word in words), words)

    def test_the_sink_hears_of_the_pictures_that_a_faster_camera_loses(self):
        self.run_chain("--set", "AcquisitionFrameRate=25")
        self.heard("failed", 2)
        self.require_no_silent_loss(self.heard(None, 10))
        self.assertIn("faster than the chain", "".join(self.lines("program")))

    def test_n2563_a_pictures_chunks_give_its_tag_and_its_recipe(self):
        self.run_chain("--set", "AcquisitionFrameRate=4", "--tag", "ChunkCounterValue", "--recipe",
                       "ChunkLineStatusAll", plant=hosted_plant(), deadline_us=2_000_000, quirks=["--chunks"],
                       trigger={"min_gap_us": 100_000, "burst": 2}, recipes={"0": "a", "1": "b"})
        self.heard(None, 3)
        words = [word for word in self.heard("failed", 1) if word["tag"]]
        self.assertTrue(all(word["tag"] > 7000 for word in words), words)
        self.assertEqual([word for word in words if (word["tag"] - 7000) % 3 == 2 and not word["cause"]], [])
        self.assertIn("no such recipe", "".join(self.lines("program")))
        self.assertEqual(self.source("--tag", "ChunkOfNothing").wait(), 2)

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

    def test_n1569_a_stop_triggers_no_picture_before_its_time(self):
        options = "--trigger", "--lead-us", 20_000, "--set", "AcquisitionFrameRate=200"
        source = self.run_chain(*options)
        words = self.heard(None, 2)
        for delay_ms in range(0, 100, 15):
            time.sleep(delay_ms / 1000)
            source.send_signal(signal.SIGTERM)
            self.assertEqual(source.wait(harness.PATIENCE_S), 0)
            source = self.source(*options)
            words = self.heard(None, sum(not word["cause"] for word in words) + 6)
        self.assertLessEqual(max(word["lead_us"] for word in words if not word["cause"]), 21_000)

    def test_n1578_the_socket_holds_many_small_pictures(self):
        self.run_chain("--set", "AcquisitionFrameRate=6")
        self.heard("nothing", 6)
        sockets = subprocess.check_output(["ss", "--udp", "--all", "--memory", "--processes", "--oneline"], text=True)
        with open("/proc/sys/net/core/rmem_default") as default:
            self.assertGreaterEqual(min(map(int, re.findall(r"hollowmere-gige.*\brb(\d+)", sockets))),
                                    min(int(default.read()), 212_992))

    def test_n1582_a_run_without_trigger_ends_the_software_trigger_of_an_earlier_one(self):
        source = self.run_chain("--trigger", "--lead-us", 60_000, "--set", "AcquisitionFrameRate=8")
        results = sum(not word["cause"] for word in self.heard(None, 2))
        source.send_signal(signal.SIGTERM)
        source.wait(harness.PATIENCE_S)
        self.source()
        self.heard(None, results + 8)

    def camera_log(self, field):
        return [json.loads(line) for line in self.lines("fake") if field in line]

    def test_n1703_a_very_late_picture_does_not_pass_for_a_later_frame(self):
        self.run_chain("--trigger", "--lead-us", 60_000, "--set", "ExposureTimeAbs=100", quirks=["--readout-ms=640"])
        wait_for(lambda: len(self.camera_log("block")) >= 6, "pictures")
        self.assertEqual([word for word in self.heard("failed", 1) if not word["cause"]], [])

    def test_n1703_pictures_count_again_after_one_that_never_came(self):
        self.run_chain("--trigger", "--lead-us", 60_000, "--set", "ExposureTimeAbs=100", quirks=["--drop", 3])
        for word in self.heard(None, 8):
            self.assertTrue(word["cause"] or word["exposed_us"] > word["taken_us"] - 10_000, word)

    def test_n1804_a_slow_chain_loses_only_the_frame_whose_picture_is_lost(self):
        self.run_chain("--trigger", "--lead-us", 400_000, "--set", "ExposureTimeAbs=100", quirks=["--drop", 2],
                       plant={**bench.plant(), "cycle_us": 3_000_000})
        causes = [word["cause"] for word in self.heard(None, 2)]
        self.assertEqual(sum(map(bool, causes[causes.index(None):])), 1, causes)

    def test_n1706_the_sink_hears_of_each_of_two_lost_pictures(self):
        self.run_chain("--set", "AcquisitionFrameRate=2", quirks=["--drop", 4, 6])
        wait_for(lambda: len(self.camera_log("block")) >= 12, "pictures")
        words = self.heard(None, 1)
        self.assertGreaterEqual(sum(word["cause"] not in (None, "nothing") for word in words), 2, words)

    def test_n2340_a_burst_that_overflows_the_buffers_does_not_cost_the_next_bursts(self):
        self.run_chain("--set", "AcquisitionFrameRate=1 ExposureTimeAbs=100", quirks=["--burst", 6])
        wait_for(lambda: len(self.camera_log("block")) > 30, "five bursts")
        words = self.heard("failed", 1)
        exposed = [line["exposed"] for line in self.camera_log("block")]
        numbers = [exposed.index(word["exposed_us"]) for word in words if not word["cause"]]
        self.assertEqual(numbers, sorted(set(numbers)))
        self.assertGreaterEqual(len({number // 6 for number in numbers}), 3, words)

    def test_n1707_a_camera_may_number_its_pictures_anew_when_it_starts_again(self):
        self.run_chain("--set", "AcquisitionFrameRate=8", quirks=["--ids-anew"])
        self.heard(None, 30)
        self.cluster.call("DELETE", "/v1/chains/c")
        wait_for(lambda: "stopped" in self.lines("fake")[-2:], "the camera to stop")
        stopped_us = time.monotonic_ns() // 1000
        self.cluster.put(bench.chain(SIDE * SIDE))
        [first, *_] = wait_for(lambda: [word for word in self.heard(None, 1) if word["exposed_us"] > stopped_us])
        [block] = [line["block"] for line in self.camera_log("block") if line["exposed"] == first["exposed_us"]]
        self.assertLess(block, 20)

    def await_pictures(self, more):
        return self.heard(None, "".join(self.lines("sink")).count('"cause": null') + more)

    def test_n1881_the_picture_of_a_repeated_trigger_passes_for_no_frame(self):
        # It takes most of a period to send a picture, so one that is too many delays those after it.
        self.run_chain("--trigger", "--lead-us", 240_000, "--set", "ExposureTimeAbs=100",
                       quirks=["--queues", "--readout-ms=200"], plant={**bench.plant(), "cycle_us": 250_000})
        for count in range(1, 3):
            self.await_pictures(2)
            self.camera.send_signal(signal.SIGUSR1)
            wait_for(lambda: self.lines("fake").count("unanswered") == count, "the loss")
        for word in self.await_pictures(4):
            self.assertTrue(word["cause"] or word["exposed_us"] >= word["taken_us"], word)

    def scripted_agent(self, *options):
        agent = self.enterContext(Agent(self.folder / "agent.sock"))
        agent.process = self.source(*options, HOLLOWMERE_SOCKET=str(self.folder / "agent.sock"))
        agent.welcome()
        return agent

    def test_n1889_a_late_picture_that_comes_during_a_break_in_the_turns_is_owed_no_longer(self):
        self.start_timed_camera("--readout-ms=1500")
        agent = self.scripted_agent("--trigger", "--lead-us", 60_000_000, "--set", "ExposureTimeAbs=100")
        agent.take_turn(now_us(), 20_000_000, now_us() + 1_000_000)
        time.sleep(2.5)
        self.assertEqual(agent.take_turn(now_us() + 50_000_000, 20_000_000, now_us() + 50_000_000), MADE)

    def test_n1890_a_lost_leader_costs_only_its_own_picture(self):
        self.run_chain("--set", "AcquisitionFrameRate=4", quirks=[])
        for count in range(1, 4):
            self.await_pictures(5 if count == 1 else 2)
            self.camera.send_signal(signal.SIGUSR2)
            wait_for(lambda: len(self.camera_log("without_leader")) == count, "the loss")
        heard = {word["exposed_us"] for word in self.await_pictures(3)}
        exposed = [line["exposed"] for line in self.camera_log("block")]
        following = [exposed[exposed.index(line["without_leader"]) + 1] for line in self.camera_log("without_leader")]
        self.assertTrue(heard.intersection(following), "each loss has cost the next picture too")

    def pictures_through_stalls(self, *quirks):
        source = self.run_chain("--set", "AcquisitionFrameRate=2 ExposureTimeAbs=100", quirks=quirks,
                                plant={**bench.plant(), "cycle_us": 400_000})
        first = len(self.await_pictures(4))
        for _ in range(4):
            time.sleep((0.45 - time.monotonic()) % 0.5)  # the camera exposes at each half second
            source.send_signal(signal.SIGSTOP)
            time.sleep(0.35)
            source.send_signal(signal.SIGCONT)
            words = self.await_pictures(2)
        return [word for word in words[first:] if not word["cause"]]

    def test_n1583_a_picture_that_has_waited_through_a_stall_says_when_it_was_taken(self):
        for word in self.with_times(self.pictures_through_stalls("--clock")):
            self.assertLess(abs(word["taken_us"] - word["exposed_us"]), 200_000, word)

    def test_n1583_without_a_clock_in_the_camera_it_says_no_time_rather_than_a_wrong_one(self):
        words = self.pictures_through_stalls()
        sent_us = {line["of"]: line["leader_sent"] for line in self.camera_log("leader_sent")}
        for word in words:
            self.assertLess(word["taken_us"] or 0, sent_us[word["exposed_us"]] + 250_000, word)
        self.assertTrue(any(word["taken_us"] for word in words), "a picture that has not waited has its time")

    def test_n1709_the_sinks_hear_that_the_camera_was_stopped_before_a_longer_period(self):
        self.start_timed_camera()
        agent = self.scripted_agent("--set", "AcquisitionFrameRate=5")
        agent.take_turn(now_us(), 50_000, now_us() + 50_000)
        wait_for(lambda: "stopped" in "".join(self.lines("fake")).partition("started")[2], "the camera to stop")
        self.assertEqual(agent.take_turn(now_us(), 60_000_000, now_us() + 1_000_000), GAVE_UP)
        self.assertIn(agent.take_turn(now_us(), 60_000_000, now_us() + 1_000_000), (MADE, HAD_NOTHING))

    def triggered_source(self):
        self.start_timed_camera()
        return self.scripted_agent("--trigger", "--lead-us", 100_000, "--set", "ExposureTimeAbs=100")

    def has_camera_stopped(self):
        return [line for line in self.lines("fake") if line in ("started", "stopped")][-1] == "stopped"

    def set_ups_after_an_offer(self, meanwhile):
        """Half of a long period passes with no turn, as in a move to a later phase. Then the next turn comes."""
        agent = self.triggered_source()

        def take_turn(release_us):
            self.assertEqual(agent.take_turn(release_us, 60_000_000, now_us() + 20_000_000, 100_000), MADE)
        take_turn(now_us() - 30_000_000)
        wait_for(self.has_camera_stopped, "the camera to stop")
        meanwhile()
        before = len(self.camera_log("heartbeat_ms"))
        take_turn(now_us())
        return len(self.camera_log("heartbeat_ms")) - before

    def test_n1924_a_camera_that_no_other_host_has_taken_is_not_set_up_again(self):
        self.assertEqual(self.set_ups_after_an_offer(lambda: None), 0)

    def test_n1924_one_that_another_host_has_had_is(self):
        with socket.socket(type=socket.SOCK_DGRAM) as other:
            other.settimeout(harness.PATIENCE_S)

            def use_camera():
                wait_for(lambda: write_register(other, CONTROL, 2), "the camera to be free")
                write_register(other, DESTINATION, 0x7f000002)
                write_register(other, CONTROL, 0)
            self.assertEqual(self.set_ups_after_an_offer(use_camera), 1)

    def test_n1925_the_camera_is_set_up_before_its_first_turn_and_left_if_that_does_not_come(self):
        agent = self.triggered_source()
        before = len(self.camera_log("heartbeat_ms"))

        def is_set_up():
            agent.announce_turns(now_us() + 90_000)
            return len(self.camera_log("heartbeat_ms")) > before
        wait_for(is_set_up, "the camera to be set up")
        with socket.socket(type=socket.SOCK_DGRAM) as other:
            other.settimeout(harness.PATIENCE_S)
            wait_for(lambda: write_register(other, CONTROL, 2), "the camera to be free")
        self.assertNotIn("started", self.lines("fake"))

    def test_n1926_control_that_lapses_early_in_a_turn_is_taken_again(self):
        agent = self.triggered_source()

        def stall():
            wait_for(lambda: "started" in self.lines("fake"), "the camera to start")
            agent.process.send_signal(signal.SIGSTOP)
            time.sleep(1.3)
            agent.process.send_signal(signal.SIGCONT)
        self.assertEqual(agent.take_turn(now_us() + 6_000_000, 20_000_000, now_us() + 20_000_000, 0, stall), MADE)

    def test_n1927_a_source_without_turns_ends_when_the_camera_goes(self):
        agent = self.triggered_source()
        self.camera.kill()
        self.require_exit(agent.process, 1, "has gone")

    def test_n1928_a_short_period_frees_the_camera_sooner(self):
        agent = self.triggered_source()

        def frees_it_soon():
            release_us = now_us() + 300_000
            agent.take_turn(release_us, 60_000, release_us + 10_000_000, 100_000)
            time.sleep(max(0, release_us + 44_000 - now_us()) / 1e6)
            return self.has_camera_stopped() and now_us() < release_us + 50_000
        self.assertTrue(any(frees_it_soon() for _ in range(100)), "each try may meet a stall, but not all")

    def run_on_two_hosts(self, *options):
        """Returns the source of each host. The chain begins on the first."""
        self.start_timed_camera()
        plant = hosted_plant()
        plant["nodes"][2:] = [*({**plant["nodes"][1], "id": name} for name in ("edge-2", "edge-3")),
                              {**plant["nodes"][2], "host": ["edge-1", "edge-2"]},
                              {**plant["nodes"][3], "host": ["edge-3"]}]
        plant["links"] += [{"id": name, "a": "sw-1", "b": name, "mbps": 1000} for name in ("edge-2", "edge-3")]
        self.cluster = self.start(plant, controllers=1, agents=3)
        self.spawn("sink", sys.executable, "-c", SINK)
        sources = []
        for host in "edge-1", "edge-2":
            sources.append(self.source(*options, HOLLOWMERE_SOCKET=str(self.cluster.dir / f"programs/{host}.sock")))
            wait_for(lambda: len(self.cluster.get("/v1/cluster")["programs"]) > len(sources), f"the source on {host}")
            if host == "edge-1":
                self.cluster.put({**bench.chain(2 * SIDE * SIDE), "readmit": True})
                self.await_pictures(2)
        return sources

    def test_w3_a_spare_takes_the_camera_when_its_host_dies(self):
        first, _ = self.run_on_two_hosts("--set", "AcquisitionFrameRate=6")
        first.kill()
        self.cluster.kill(self.cluster.agent("edge-1"))
        self.await_pictures(10)
        self.assertEqual(self.camera_log("heartbeat_ms")[-1], {"heartbeat_ms": 1000})

    def test_w3_a_source_gives_the_camera_up_in_a_drain_and_when_its_agent_dies(self):
        self.run_on_two_hosts("--trigger", "--lead-us", 20_000, "--set", "ExposureTimeAbs=100")
        self.cluster.cli("drain", "--node", "edge-1")
        self.await_pictures(15)
        self.cluster.cli("uncordon", "--node", "edge-1")
        self.cluster.kill(self.cluster.agent("edge-2"))
        self.await_pictures(15)

    def test_n1581_a_source_that_has_lost_the_camera_in_a_stall_says_so_and_takes_it_back(self):
        source = self.run_chain("--set", "AcquisitionFrameRate=6", quirks=[])
        self.await_pictures(2)
        source.send_signal(signal.SIGSTOP)
        with socket.socket(type=socket.SOCK_DGRAM) as other:
            other.settimeout(harness.PATIENCE_S)

            def set_control(value):
                return write_register(other, CONTROL, value)
            wait_for(lambda: set_control(2), "the camera to free itself")
            failed = sum(word["cause"] == "failed" for word in self.heard(None, 1))
            source.send_signal(signal.SIGCONT)
            wait_for(lambda: set_control(2) and "".join(self.lines("sink")).count('"failed"') > failed + 8, "misses")
            set_control(0)
        self.await_pictures(4)

    def test_n1580_n1594_a_long_packet_delay_loses_no_picture_and_is_rounded_up(self):
        plant = hosted_plant(1_250_000)
        # A camera gets no quicker pace than each of its cables has room for.
        plant["links"].append({"id": "slow", "a": "sw-1", "b": "cam-1", "mbps": 1})
        self.run_chain("--set", "AcquisitionFrameRate=0.5 GevSCPSPacketSize=9000 Width=256 Height=256", size=66_000,
                       plant={**plant, "mtu": 9000}, quirks=["--ticks=997"], deadline_us=2_000_000)
        booked = self.cluster.get("/v1/chains/c/explain")["grants"][0]["hops"][0]["packet_delay_ns"]
        self.assertGreater(booked, 100_000_000)
        with self.subTest("N1594"):
            self.assertGreaterEqual(wait_for(lambda: self.camera_log("delay_ns"))[-1]["delay_ns"], booked)
        self.heard(None, 2)

    def test_a_hosted_camera_gets_the_packet_delay_that_explain_shows(self):
        self.run_chain("--set", "AcquisitionFrameRate=6 GevSCPSPacketSize=1500", plant=hosted_plant())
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
