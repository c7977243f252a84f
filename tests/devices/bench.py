"""A cluster, and the programs of examples/devices beside it, in a network namespace that has only loopback."""
import ctypes
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
sys.path[:0] = [str(ROOT / "tests/e2e"), str(ROOT / "sdk")]

import harness  # noqa: E402

CLONE_NEWNET = 0x40000000
PERIOD_US = 100_000
# As under the packaged unit. With root's capabilities Aravis would read a packet socket instead of its UDP socket.
UNPRIVILEGED = "setpriv", "--bounding-set=-all", "--inh-caps=-all"


def plant():
    layout = harness.plant(edges=1, cycle_us=PERIOD_US, slot_us=500, jitter={"host": {"table": [[40_000, 0]]}})
    for part in layout["links"] + [node for node in layout["nodes"] if node["kind"] != "switch"]:
        part["jitter"] = "host"
    return layout


def chain(size):
    return {"id": "c", "attached": True, "source": "cam-1", "sink": "plc-1", "deadline_us": 1_000_000, "bytes": size,
            "stages": []}


class Bench(harness.TestCase):
    LIBRARY = PROGRAM = FAKE = ""

    @classmethod
    def setUpClass(cls):
        found = subprocess.run(f"pkg-config --cflags --libs {cls.LIBRARY}", shell=True, capture_output=True, text=True)
        if found.returncode != 0:
            raise unittest.SkipTest(f"{cls.LIBRARY} is missing; scripts/setup.sh devices installs it")
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise unittest.SkipTest(f"this user may not make network namespaces: {os.strerror(ctypes.get_errno())}")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        built = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="hollowmere-test-")))
        cls.program, cls.fake = built / cls.PROGRAM, built / cls.FAKE
        subprocess.run(["make", "-s", "-C", ROOT / "examples/devices", f"OUT={built}", cls.program,
                        f"CFLAGS=-O2 -Wall -Wextra -Werror -I{ROOT / 'sdk'}"], check=True)
        subprocess.run(["cc", "-o", cls.fake, HERE / f"{cls.FAKE}.c", *found.stdout.split(), "-Wl,--as-needed", "-lssl",
                        "-lcrypto", "-lm"], check=True)

    def spawn(self, name, *arguments, **environment):
        """Its output goes to the file of that name."""
        directory = {"HOLLOWMERE_DIR": str(self.cluster.dir)} if hasattr(self, "cluster") else {}
        with open(self.folder / name, "w") as output:
            child = subprocess.Popen(list(map(str, arguments)), stdout=output, stderr=subprocess.STDOUT, env={
                **os.environ, **directory, "PYTHONPATH": str(ROOT / "sdk"), "PYTHONDONTWRITEBYTECODE": "1",
                **environment})
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)
        return child

    def lines(self, name):
        return (self.folder / name).read_text().split("\n")[:-1]

    def start_fake(self, *arguments, **environment):
        child = self.spawn("fake", self.fake, *arguments, **environment)
        harness.wait_for(lambda: "ready" in self.lines("fake"), "the fake device")
        return child

    def require_exit(self, child, status, words):
        """The child is the program."""
        self.assertEqual(child.wait(harness.PATIENCE_S), status, self.lines("program"))
        self.assertIn(words, "\n".join(self.lines("program")))
