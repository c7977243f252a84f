"""`demo` and `bench`, at small sizes."""
import contextlib
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import harness
from harness import run

sys.path.append(str(Path(__file__).parents[1] / "faults"))
from checker.history import History  # noqa: E402
from checker.record import load  # noqa: E402
from checker.rules import calls, ledger  # noqa: E402

SMALL = ["--edge-nodes", "16", "--seconds", "15", "--agents", "4"]


class DemoTest(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.options = {"env": {**os.environ, "TMPDIR": str(self.folder)}, "cwd": "/"}

    def leftovers(self):
        found = list(self.folder.iterdir())
        for name in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                if os.fsencode(self.folder) in Path("/proc", name, "cmdline").read_bytes():
                    found.append(name)
        return found

    def test_judges_seven_promises_and_can_stay_up(self):
        record = self.folder / "record.jsonl"
        done = run("demo", *SMALL, "--keep", "--record", record, "-o", "json", expect=None, **self.options)
        self.assertIn(done.returncode, (0, 1), done.stderr)
        result = json.loads(done.stdout)
        self.addCleanup(run, "down", "--dir", result["dir"])
        kept = [promise["kept"] for promise in result["promises"]]
        # The last three are about time, which a busy machine can break.
        self.assertEqual((kept[:4], len(kept)), ([True] * 4, 7), result["promises"])
        self.assertEqual((result["ok"], done.returncode), (True, 0) if all(kept) else (False, 1))
        self.assertEqual([len(fault["controllers"]) for fault in result["report"]["faults"]], [0, 1, 0, 0])
        self.assertRegex(done.stderr, r"http://127.0.0.1:\d+/#token=")
        self.assertIn("chain-", run("get", "--dir", result["dir"]).stdout)
        self.assert_outside_rules_agree(History(load(record)))

    def assert_outside_rules_agree(self, history):
        """With the first three verdicts: admitted is saved, no overbooking and one order."""
        self.assertGreater(sum(bool(change.accepted) for change in history.changes), 100)
        self.assertEqual({watch["to"] for watch in history.entries["watch"]}, {0, 1, 2})
        for rule in (calls.answers_stand, calls.puts_have_a_cause, calls.calls_are_linearizable,
                     ledger.nothing_is_overbooked, ledger.streams_agree):
            self.assertEqual(list(rule(history)), [])

    def end_demo(self, word, number):
        argv = [harness.BINARY, "demo", *SMALL]
        with subprocess.Popen(argv, stderr=subprocess.PIPE, text=True, **self.options) as demo:
            next(line for line in demo.stderr if word in line)
            demo.send_signal(number)
            return demo.wait(harness.PATIENCE_S)

    def test_cleans_up_on_ctrl_c_in_the_middle_of_a_fault(self):
        self.assertEqual(self.end_demo("pause", signal.SIGINT), 130)
        self.assertEqual(self.leftovers(), [])

    def test_is_cleaned_up_even_if_it_is_killed(self):
        self.end_demo("Loaded", signal.SIGKILL)
        harness.wait_for(lambda: not self.leftovers(), "the cluster to go")

    def test_bench_checks_each_run(self):
        done = run("bench", "--part", "held", "waits", "rate", "--edge-nodes", 8, "--duration", "300ms", "--clients", 8,
                   "--agents", 2, "-o", "json", expect=None, **self.options)
        self.assertIn(done.returncode, (0, 1), done.stderr)
        result = json.loads(done.stdout)
        for measured in result["held"] + result["waits"] + result["rate"]:
            for check in ("ledger_verified", "replicas_identical", "all_answered", "answers_honoured"):
                self.assertTrue(measured["checks"][check], measured)
        self.assertGreater(result["held"][0]["load"]["refused"], 0)
        self.assertEqual(result["figures"]["held_tree"], result["held"][0]["load"]["admitted"])
        self.assertGreater(result["figures"]["decisions_per_second"], 0)
        self.assertEqual(self.leftovers(), [])
