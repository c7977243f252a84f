"""hollowmere-opcua-sink against open62541's own server."""
import signal
import statistics
import struct
import subprocess
import sys
import time
import uuid

import bench
import harness
from harness import wait_for
from scripted_agent import Agent, Cable

OK, ABSENT, FAILED, LATE, LOST, NOTHING = 0, 1, 3, 5, 6, 8
# Of every five periods it skips one, fails one, and sends too few bytes in one.
SOURCE = """
import hollowmere, struct
for number, turn in enumerate(hollowmere.source("cam-1", "c")):
    result = struct.pack("<B4h", 7, number, -2, 3, 4) + b"tail"
    [lambda: turn.send(result), lambda: turn.send(result), turn.skip, turn.fail, lambda: turn.send(b"x")][number % 5]()
"""


def source_of(result):
    return f"""
import hollowmere, struct
for number, turn in enumerate(hollowmere.source("cam-1", "c")):
    turn.send({result})
"""


PUSHING_SOURCE = """
import hollowmere, time
source = hollowmere.source("cam-1", "c")
source.wait()
for number in range(600):
    time.sleep(0 if number % 3 else 1)
    source.push(None if number % 6 in (3, 4) else b"\1", tag=b"part %d" % number)
"""
NUMBERED = source_of('struct.pack("<q", turn.instance // turn.period_us)')
MODEL = """
import hollowmere, sys
for turn in hollowmere.stage(sys.argv[1], "m"):
    turn.send(turn.input)
"""


class OpcuaSink(bench.Bench):
    LIBRARY, PROGRAM, FAKE = "open62541", "hollowmere-opcua-sink", "fake_plc"

    def sink(self, *options, values=("Reject", "Box", "Rest"), **environment):
        """If there is no cluster, it gets one `lost` from a stand-in for its agent, and then goes on by itself."""
        if not hasattr(self, "cluster"):
            environment["HOLLOWMERE_SOCKET"] = path = str(self.folder / uuid.uuid4().hex[:8])
            self.enterContext(Agent(path)).give_one_and_go(LOST)
        return self.spawn("program", *bench.UNPRIVILEGED, self.program, "--node", "plc-1", "--chain", "c", "--server",
                          "opc.tcp://127.0.0.1:4840", "--cause", "ns=1;s=Cause", "--counter", "ns=1;s=Counter",
                          *(f"--value=ns=1;s={name}" for name in values), *options, **environment)

    def writes(self):
        """What the PLC has held each time that the counter changed."""
        seen, held = [], {}
        for name, _, digits in (line.partition(" ") for line in self.lines("fake")):
            held[name] = bytes.fromhex(digits)
            if name == "Counter":
                seen.append({**held, "Cause": held["Cause"][0], "Counter": int.from_bytes(held["Counter"], "little")})
        return seen

    def await_cause(self, cause, count=1):
        before = len(self.writes())
        wait_for(lambda: sum(write["Cause"] == cause for write in self.writes()[before:]) >= count, f"cause {cause}")

    def run_chain(self, source=SOURCE, values=("Reject", "Box", "Rest"), size=100, **environment):
        self.server = self.start_fake(**environment)
        self.cluster = self.start(bench.plant(), controllers=1, agents=1)
        self.spawn("source", sys.executable, "-c", source)
        sink = self.sink(values=values)
        self.cluster.put(bench.chain(size))
        self.await_cause(OK, 6)
        return sink

    def test_each_period_is_one_write_with_its_values_or_its_cause(self):
        self.run_chain()
        writes = self.writes()
        self.assertEqual([write["Counter"] for write in writes], list(range(1, len(writes) + 1)))
        self.assertLessEqual({OK, FAILED, NOTHING}, {write["Cause"] for write in writes})
        numbers = []
        for write in writes:
            if write["Cause"] != OK:
                self.assertEqual((write["Reject"], write["Box"], write["Rest"]), (b"\0", bytes(8), b""))
                continue
            number, *others = struct.unpack("<4h", write["Box"])
            self.assertEqual((write["Reject"], others, write["Rest"]), (b"\1", [-2, 3, 4], b"tail"))
            numbers.append(number)
        self.assertEqual(numbers, sorted(set(numbers)))
        self.assertEqual({number % 5 for number in numbers}, {0, 1})
        self.assertIn("a result has 1 bytes, but the values take 9", "".join(self.lines("program")))

    def test_each_part_is_one_write_with_its_tag_and_a_source_that_has_gone_is_not_counted(self):
        self.server = self.start_fake()
        self.cluster = self.start(bench.plant(), controllers=1, agents=1)
        self.sink("--tag", "ns=1;s=Rest", values=["Reject"])
        wait_for(lambda: self.cluster.cli_json("status", expect=None)["programs"], "the sink")
        source = self.spawn("source", sys.executable, "-c", PUSHING_SOURCE)
        self.cluster.put({**bench.chain(1), "trigger": {"min_gap_us": 200_000, "burst": 3}})
        causes = bytes([OK, OK, OK, FAILED, FAILED, OK])
        wait_for(lambda: causes in bytes(one["Cause"] for one in self.writes()), "two bursts that no stall has delayed")
        source.kill()
        wait_for(lambda: f"Cause {ABSENT:02x}" in self.lines("fake")[-3:], "the source to be missed")
        for number, one in enumerate(self.writes()):
            self.assertEqual((one["Counter"], one["Rest"], one["Reject"]),
                             (number + 1, b"part %d" % number, bytes([one["Cause"] == OK])))
            self.assertFalse(number % 6 in (3, 4) and one["Cause"] == OK, one)

    def test_the_plc_hears_of_a_stop_and_of_a_dead_agent_and_the_counter_goes_on(self):
        sink = self.run_chain()
        sink.send_signal(signal.SIGTERM)
        self.assertEqual(sink.wait(harness.PATIENCE_S), 0)
        self.assertEqual(self.writes()[-1]["Cause"], ABSENT)
        self.sink()
        self.await_cause(OK)
        self.cluster.kill(self.cluster.agent("cell"))
        self.await_cause(LOST, 4)
        counters = [write["Counter"] for write in self.writes()]
        self.assertEqual(counters, list(range(1, len(counters) + 1)))

    def test_n1577_a_counter_that_the_plc_clears_is_no_sign_of_another_copy(self):
        self.run_chain()
        self.cluster.kill(self.cluster.agent("cell"))
        self.await_cause(LOST, 2)
        self.server.send_signal(signal.SIGUSR1)
        self.await_cause(LOST, 4)

    def test_a_spare_keeps_quiet_beside_the_sink_in_use_and_goes_on_with_its_counter(self):
        sink = self.run_chain()
        self.sink()
        before = len(self.writes())
        self.await_cause(OK, 10)
        self.assertLessEqual(sum(write["Cause"] == LOST for write in self.writes()[before:]), 1)
        sink.kill()
        self.await_cause(OK, 4)
        counters = [write["Counter"] for write in self.writes()]
        self.assertEqual(counters, list(range(1, len(counters) + 1)))

    def test_without_its_server_it_ends_and_the_chain_needs_attention(self):
        sink = self.run_chain()
        self.server.kill()
        self.require_exit(sink, 1, "has lost opc.tcp://127.0.0.1:4840")
        wait_for(lambda: self.cluster.get("/v1/chains/c/explain")["sink_missing"], "the sink to be missed")

    def test_n1566_a_result_with_a_value_that_the_plc_refuses_is_written_as_failed(self):
        sink = self.run_chain(source_of('struct.pack("<B4h", number % 3 * 5, number, 0, 0, 0)'), ("Small", "Box"))
        self.await_cause(FAILED, 2)
        for write in self.writes():
            number = struct.unpack("<4h", write["Box"])[0]
            self.assertEqual((write["Small"][0], number), (number % 3 * 5, number) if write["Cause"] == OK else (0, 0))
        self.assertIsNone(sink.poll())
        self.assertIn("cannot write ns=1;s=Small: BadOutOfRange", "".join(self.lines("program")))

    def test_n2341_a_result_that_is_longer_than_the_servers_messages_is_written_as_failed(self):
        sink = self.run_chain(source_of("bytes(300_000 if number % 4 == 3 else 20)"), ("Rest",), size=300_000,
                              MESSAGE_BYTES="65536")
        self.await_cause(FAILED, 2)
        self.await_cause(OK, 2)
        self.assertIsNone(sink.poll())
        self.assertIn("longer than the messages", "".join(self.lines("program")))

    def test_n1893_results_that_the_plc_does_not_get_count_as_missed(self):
        self.start_fake()
        self.cluster = self.start(bench.plant(), controllers=1, agents=1)
        self.spawn("source", sys.executable, "-c", source_of("bytes(1 if number % 4 else 9)"))
        self.sink()
        self.cluster.call("PUT", "/v1/chains/c", bench.chain(100))
        self.await_cause(FAILED, 10)
        [counts] = wait_for(lambda: [one for one in self.cluster.get("/v1/delivery")["chains"] if one["cycles"] >= 30])
        self.assertLess(counts["on_time"], counts["cycles"] * 3 / 4, counts)

    def test_n1567_the_counter_stands_still_if_the_cause_cannot_be_written(self):
        self.start_fake()
        self.require_exit(self.sink("--cause", "ns=1;s=LockedCause"), 1, "cannot write ns=1;s=LockedCause")
        self.assertEqual([line for line in self.lines("fake") if line.startswith("Counter")], [])

    def test_n1568_the_counter_has_a_request_of_its_own_since_a_server_may_reorder_one(self):
        self.start_fake(PRINTS_REQUESTS="1")
        self.sink()
        self.await_cause(LOST, 3)
        self.assertEqual([line.split()[0] for line in self.lines("fake")][1:15],
                         ["Reject", "Box", "Rest", "Cause", "request", "Counter", "request"] * 2)

    def test_n1576_a_result_that_the_server_holds_up_past_its_deadline_is_written_as_late(self):
        self.run_chain(source_of('struct.pack("<q", turn.release_us)'), ["Rest"])
        self.server.send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        before, woken_us = len(self.writes()), time.monotonic_ns() // 1000
        was_about_to_count = self.lines("fake")[-1].startswith("Cause")
        self.server.send_signal(signal.SIGCONT)
        wait_for(lambda: len(self.writes()) > before + 3, "more writes")
        writes = self.writes()[before + was_about_to_count:]
        ages_us = [woken_us - struct.unpack("<q", write["Rest"])[0] for write in writes if write["Cause"] == OK]
        self.assertLessEqual(max(ages_us, default=0), bench.chain(0)["deadline_us"] + bench.PERIOD_US)
        self.assertIn(LATE, [write["Cause"] for write in writes])

    def frames_and_counters(self):
        return [(struct.unpack("<q", write["Rest"])[0], write["Counter"]) for write in self.writes()
                if write["Cause"] == OK]

    def test_n1705_the_plc_hears_of_results_that_a_slow_sink_has_left_out(self):
        self.run_chain(NUMBERED, ["Rest"])
        for _ in range(2):
            self.server.send_signal(signal.SIGSTOP)
            time.sleep(1.5)
            self.server.send_signal(signal.SIGCONT)
            self.await_cause(OK, 30)
        results = self.frames_and_counters()
        for (frame, counter), (next_frame, next_counter) in zip(results, results[1:]):
            self.assertGreaterEqual(next_counter - counter, next_frame - frame, results)

    def test_n1800_a_cause_stays_long_enough_to_be_read_before_a_result_replaces_it(self):
        sink = self.run_chain(NUMBERED, ["Rest"], PRINTS_TIMES="1")
        for _ in range(3):
            sink.send_signal(signal.SIGSTOP)
            time.sleep(1.3)
            sink.send_signal(signal.SIGCONT)
            self.await_cause(OK, 25)
        writes = self.writes()
        held_us = [int.from_bytes(after["Rest@"]) - int.from_bytes(before["Counter@"])
                   for before, after in zip(writes, writes[1:]) if before["Cause"] != OK and after["Cause"] == OK]
        self.assertGreater(statistics.median(held_us), bench.PERIOD_US / 10, held_us)

    def run_on_two_hosts(self, period_us, slow_us, **environment):
        """Each host of the PLC has a sink and a model, which takes `slow_us` on the first."""
        self.start_fake(**environment)
        edges = ["edge-1", "edge-2"]
        self.cluster = self.start({
            "cycle_us": period_us, "slot_us": 1000, "jitter": {"host": {"table": [[20_000, 0]]}},
            "nodes": [{"id": "sw", "kind": "switch", "passive": True, "buffer_bytes": 2_000_000},
                      *({"id": name, "kind": "edge", "lanes": 4, "labels": [name], "jitter": "host"} for name in edges),
                      {"id": "cam-1", "kind": "device", "jitter": "host"},
                      {"id": "plc-1", "kind": "device", "host": edges}],
            "links": [{"id": name, "a": "sw", "b": name, "mbps": 1000} for name in (*edges, "cam-1", "plc-1")]},
            controllers=1, agents=3)
        self.spawn("source", sys.executable, "-c", NUMBERED)
        for host in edges * 4:
            self.spawn("model", sys.executable, "-c", MODEL, host)
        self.sink_on("edge-1")
        wait_for(lambda: len(self.cluster.get("/v1/cluster")["programs"]) == 4, "the programs")
        stage = {"program": "m", "wcet_us": 10_000, "wcet_us_on": {"edge-1": slow_us}, "out_bytes": 8}
        spec = self.write("chain.json", {**bench.chain(8), "release_us": 0, "stages": [stage]})
        command = harness.BINARY, "apply", "--no-wait", "-f", spec, "--dir", self.cluster.dir
        wait_for(lambda: subprocess.run(command, capture_output=True).returncode == 0, "enough copies of the model")
        self.await_cause(OK, 2)

    def sink_on(self, host):
        self.sink(values=["Rest"], HOLLOWMERE_SOCKET=str(self.cluster.dir / f"programs/{host}.sock"))

    def drain_by_turns(self):
        self.sink_on("edge-2")
        for host in ["edge-1", "edge-2"] * 3:
            self.await_cause(OK, 10)
            self.cluster.cli("drain", "--node", host)
            self.cluster.cli("uncordon", "--node", host)
        self.await_cause(OK, 2)

    def require_no_write_between_neighbours(self):
        results = self.frames_and_counters()
        self.assertEqual([(a, b) for a, b in zip(results, results[1:]) if b[0] == a[0] + 1 and b[1] != a[1] + 1], [])

    def test_n1704_results_that_reach_two_hosts_together_get_a_count_each(self):
        self.run_on_two_hosts(100_000, 110_000, SCAN_US="20000")
        self.drain_by_turns()
        counters = [counter for _, counter in self.frames_and_counters()]
        self.assertEqual(counters, sorted(set(counters)))

    def test_n1708_a_drain_to_a_slower_server_makes_up_no_loss(self):
        self.run_on_two_hosts(100_000, 310_000)
        self.drain_by_turns()
        self.require_no_write_between_neighbours()

    def test_w2_a_spare_that_starts_beside_a_slow_chain_writes_nothing(self):
        self.run_on_two_hosts(1_000_000, 10_000)
        self.sink_on("edge-2")
        self.await_cause(OK, 2)
        self.require_no_write_between_neighbours()

    def test_n1887_a_spare_at_the_same_agent_writes_nothing_beside_a_slow_chain(self):
        self.start_fake()
        self.cluster = self.start({**bench.plant(), "cycle_us": 1_000_000}, controllers=1, agents=1)
        self.spawn("source", sys.executable, "-c", NUMBERED)
        self.sink(values=["Rest"])
        self.cluster.put(bench.chain(100))
        self.await_cause(OK)
        self.sink(values=["Rest"])
        self.await_cause(OK, 3)
        self.require_no_write_between_neighbours()

    def test_n1597_the_session_outlasts_a_long_period(self):
        self.start_fake()
        self.cluster = self.start({**bench.plant(), "cycle_us": 12_000_000, "slot_us": 1000}, controllers=1, agents=1)
        self.spawn("source", sys.executable, "-c", source_of("bytes(9)"))
        sink = self.sink()
        self.cluster.call("PUT", "/v1/chains/c", bench.chain(100))
        for results in (1, 2):
            wait_for(lambda: sink.poll() or sum(write["Cause"] == OK for write in self.writes()) >= results, "a result")
        self.assertIsNone(sink.poll(), self.lines("program"))

    def test_mistakes_are_named(self):
        self.require_exit(self.sink(), 1, "cannot connect to opc.tcp://127.0.0.1:4840")
        self.start_fake()
        self.require_exit(self.sink(values=["Nowhere"]), 2, "cannot read ns=1;s=Nowhere: BadNodeIdUnknown")
        self.require_exit(self.sink(values=["Label"]), 2, "ns=1;s=Label must be a Boolean, a number")
        self.require_exit(self.sink(values=["Rest", "Box"]), 2, "Only the last may be a ByteString")
        self.require_exit(self.sink(values=["Locked"]), 1, "cannot write ns=1;s=Locked")
        self.require_exit(self.sink("--cause", "ns=1;s=Reject"), 2, "must be an integer")
        self.require_exit(self.sink("--counter", "Counter"), 2, "Counter is no node id")
        self.require_exit(self.sink("--user", "line", OPCUA_PASSWORD="secret"), 2, "--certificate")

    def certificate(self, name, uri="urn:open62541.server.application", more=""):
        """Made by the manual's own command."""
        page = (bench.ROOT / "docs/devices.md").read_text()
        command = page[page.index("openssl req"):].split("```")[0].replace("urn:hollowmere:opcua-sink", uri)
        subprocess.run(command.replace("sink.", f"{name}.").rstrip() + more, shell=True, cwd=self.folder, check=True,
                       capture_output=True)
        return self.folder / f"{name}.der", self.folder / f"{name}.key"

    def test_with_certificates_it_talks_only_to_the_trusted_server_and_logs_in(self):
        (own, key), server = self.certificate("sink", "urn:hollowmere:opcua-sink"), self.certificate("server")
        self.start_fake(*server, own)

        def sink(trusted=server[0], password="secret"):
            return self.sink("--certificate", own, "--key", key, "--trust", trusted, "--user", "line",
                             OPCUA_PASSWORD=password)
        self.require_exit(self.sink(), 1, "cannot connect")
        self.require_exit(sink(trusted=self.certificate("other")[0]), 1, "cannot connect")
        self.require_exit(sink(password="wrong"), 1, "BadUserAccessDenied")
        self.assertEqual(self.writes(), [])
        sink()
        self.await_cause(LOST, 2)

    def secure_sink(self, trusted, *options):
        return self.sink("--certificate", self.folder / "sink.der", "--key", self.folder / "sink.key", "--trust",
                         trusted, "--user", "line", *options, OPCUA_PASSWORD="secret")

    def test_n1891_an_encrypted_session_goes_on_after_a_write_was_taken_back(self):
        (own, _), server = self.certificate("sink", "urn:hollowmere:opcua-sink"), self.certificate("server")
        self.start_fake(*server, own, KEEPS_ADDRESS="1")
        cable = self.enterContext(Cable())
        sink = self.secure_sink(server[0], "--server", cable.url)
        for answers in range(6):
            self.await_cause(LOST, 2)
            cable.pull_at(b"MSG", after=answers)
            self.assertTrue(cable.is_out.wait(harness.PATIENCE_S))
            time.sleep(0.3)
            cable.plug_in()
        self.await_cause(LOST, 2)
        self.assertIsNone(sink.poll())
        counters = [write["Counter"] for write in self.writes()]
        self.assertEqual(counters, list(range(1, len(counters) + 1)))

    def test_n1565_a_server_that_hides_its_certificate_is_not_trusted(self):
        own, _ = self.certificate("sink", "urn:hollowmere:opcua-sink")
        self.start_fake(*self.certificate("other"), own, HIDES_CERTIFICATE="1")
        sink = self.secure_sink(self.certificate("server")[0])
        wait_for(lambda: sink.poll() or self.writes(), "the sink to connect or give up")
        self.assertEqual(self.writes(), [])
        self.require_exit(sink, 1, "with the certificate of --trust")

    def test_n1598_the_trusted_certificate_may_come_from_an_authority_and_be_in_pem(self):
        def openssl(words):
            subprocess.run(["openssl", *words.split()], cwd=self.folder, check=True, capture_output=True)
        openssl("req -x509 -newkey rsa:2048 -nodes -subj /CN=plant -keyout ca.key -out ca.pem")
        own, _ = self.certificate("sink", "urn:hollowmere:opcua-sink")
        self.start_fake(*self.certificate("server", more=" -CA ca.pem -CAkey ca.key"), own)
        openssl("x509 -in server.der -out server.pem")
        self.require_exit(self.secure_sink(self.folder / "ca.pem"), 1, "cannot connect")
        self.secure_sink(self.folder / "server.pem")
        self.await_cause(LOST, 2)
