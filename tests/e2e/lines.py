"""A line with real programs, and commands that wait while others change it."""
import json
import subprocess
import sys
from pathlib import Path

import harness
from harness import wait_for
from test_agent import ask
from test_real_frames import plant

PRUNE = ("--prune", "-l", "line=4")


def attached(name, program, camera="cam-1", wcet_us=10_000, **fields):
    return harness.chain(name, **{"attached": True, "source": camera, "bytes": 100, "deadline_us": 1_000_000,
                                  "stages": [{"program": program, "wcet_us": wcet_us, "out_bytes": 16}],
                                  "labels": {"line": "4"}, **fields})


def simulated(name, on=None, startup_us=0, **fields):
    spec = harness.chain(name, on=on, **{"deadline_us": 1_000_000, "labels": {"line": "4"}, **fields})
    spec["stages"][0]["startup_us"] = startup_us
    return spec


class Commands(harness.TestCase):
    """One agent serves all nodes, so a busy machine raises no false alarm."""

    def layout(self):
        return harness.plant()

    def setUp(self):
        super().setUp()
        self.cluster = self.start(self.layout(), controllers=1, agents=1)
        self.back = self.folder / "back.json"
        self.files = 0

    def file(self, content):
        self.files += 1
        return self.write(f"chains-{self.files}.json", content)

    def apply(self, content, *options, **keywords):
        return self.cluster.cli("apply", "-f", self.file(content), *options, **keywords)

    def begin(self, *arguments):
        argv = [harness.BINARY, *map(str, arguments), "-o", "json", "--dir", self.cluster.dir]
        child = self.enterContext(subprocess.Popen(argv, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        self.addCleanup(child.kill)
        return child

    def outcome(self, child):
        """Its exit code, and for each chain what became of its change and its state or reason."""
        said = child.communicate(timeout=harness.PATIENCE_S)[0]
        results = json.loads(said or "{}").get("results", [])
        return child.returncode, {one["id"]: (one["change"], one.get("state", one.get("reason"))) for one in results}

    def status(self, name):
        return self.cluster.request("GET", f"/v1/chains/{name}").body

    def states(self, *names):
        return [self.status(name).get("state") for name in names]

    def await_state(self, name, state):
        wait_for(lambda: self.states(name) == [state], f"{name} to be {state}")

    def tell_agent(self, operation, node):
        nodes = {"nodes": [node]} if operation != "cut" else {}
        self.assertEqual(ask(self.cluster.agent(node), json.dumps({"op": operation, **nodes})), "ok")

    def timed_parts(self):
        return [part["chains"] for one in self.cluster.get("/v1/changeovers")["changeovers"] for part in one["parts"]]


class Line(Commands):
    """`old` runs from cam-1 with the model v1 on edge-1. The programs of `new` are attached, but cam-2 skips."""

    def layout(self):
        layout = plant()
        next(node for node in layout["nodes"] if node["id"] == "edge-1")["memory_mb"] = 8000
        return layout

    def setUp(self):
        super().setUp()
        self.mood("cam-2", "skips")
        programs = [("stage", "edge-1", "v1"), ("stage", "edge-1", "v2"), ("stage", "edge-1", "v3"),
                    ("stage", "edge-2", "other"), ("source", "cam-1", "old"), ("sink", "plc-1", "old"),
                    ("source", "cam-2", "new"), ("sink", "plc-1", "new")]
        self.attach(*programs)
        self.apply(attached("old", "v1"))
        wait_for(lambda: "untested" not in self.status("old"), "the first frame")
        self.new = attached("new", "v2", "cam-2")

    def start_program(self, *arguments):
        child = subprocess.Popen([sys.executable, "-B", Path(__file__).with_name("moody_program.py"),
                                  self.cluster.folder, *arguments], stdout=subprocess.DEVNULL)
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)

    def attach(self, *programs):
        count = len(self.cluster.get("/v1/cluster")["programs"]) + len(programs)
        for arguments in programs:
            self.start_program(*arguments)
        wait_for(lambda: len(self.cluster.get("/v1/cluster")["programs"]) == count, "the programs")

    def mood(self, node, text):
        (self.cluster.folder / node).write_text(text)

    def stop_old_line(self):
        def cycles():
            return self.cluster.delivery()["old"]["cycles"]
        self.mood("cam-1", "skips")
        before = cycles()
        wait_for(lambda: cycles() > before + 30, "its last frames to pass")
