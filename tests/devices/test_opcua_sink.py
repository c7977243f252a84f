"""hollowmere-opcua-sink against open62541's own server."""
import signal
import struct
import subprocess
import sys

import bench
import harness
from harness import wait_for

OK, ABSENT, FAILED, LOST, NOTHING = 0, 1, 3, 6, 8
# Of every five periods it skips one, fails one, and sends too few bytes in one.
SOURCE = """
import hollowmere, struct
for number, turn in enumerate(hollowmere.source("cam-1", "c")):
    result = struct.pack("<B4h", 7, number, -2, 3, 4) + b"tail"
    [lambda: turn.send(result), lambda: turn.send(result), turn.skip, turn.fail, lambda: turn.send(b"x")][number % 5]()
"""


class OpcuaSink(bench.Bench):
    LIBRARY, PROGRAM, FAKE = "open62541", "hollowmere-opcua-sink", "fake_plc"

    def sink(self, *options, values=("Reject", "Box", "Rest"), **environment):
        return self.spawn("program", self.program, "--node", "plc-1", "--chain", "c", "--server",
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

    def run_chain(self):
        self.server = self.start_fake()
        self.cluster = self.start(bench.plant(), controllers=1, agents=1)
        self.spawn("source", sys.executable, "-c", SOURCE)
        sink = self.sink()
        self.cluster.put(bench.chain(100))
        self.await_cause(OK, 6)
        return sink

    def test_each_period_is_one_write_with_its_values_or_its_cause(self):
        self.run_chain()
        writes = self.writes()
        self.assertEqual([write["Counter"] for write in writes], list(range(1, len(writes) + 1)))
        self.assertLessEqual({OK, FAILED, LOST, NOTHING}, {write["Cause"] for write in writes})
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

    def test_the_plc_hears_of_a_stop_and_of_a_dead_agent_and_the_counter_goes_on(self):
        sink = self.run_chain()
        sink.send_signal(signal.SIGTERM)
        self.assertEqual(sink.wait(harness.PATIENCE_S), 0)
        self.assertEqual(self.writes()[-1]["Cause"], ABSENT)
        self.sink()
        self.await_cause(OK)
        self.cluster.kill(self.cluster.agent("cell"))
        self.await_cause(LOST, 4)
        self.assertEqual([write["Counter"] for write in self.writes()][:20], list(range(1, 21)))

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

    def certificate(self, name, uri="urn:open62541.server.application"):
        """Made by the manual's own command."""
        page = (bench.ROOT / "docs/devices.md").read_text()
        command = page[page.index("openssl req"):].split("```")[0].replace("urn:hollowmere:opcua-sink", uri)
        subprocess.run(command.replace("sink.", f"{name}."), shell=True, cwd=self.folder, check=True,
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
