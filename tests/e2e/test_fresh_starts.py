"""An agent whose memory no longer fits its cluster begins again by itself."""
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import checked_program
import harness
import test_real_frames
from harness import run, wait_for


def plant_us(cluster):
    return wait_for(lambda: cluster.get("/v1/cluster")["plant_us"], "plant time")


def await_cycles(cluster, more=20):
    def on_time():
        return cluster.delivery().get("c", {}).get("on_time", 0)
    wanted = on_time() + more
    wait_for(lambda: on_time() >= wanted, "cycles that are on time")


class FreshStarts(harness.TestCase):
    def child(self, argv, **options):
        child = subprocess.Popen(argv, **options)
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)
        return child

    def test_an_agent_that_takes_its_node_back_from_a_spare_counts_no_cycle_again(self):
        cluster = self.start(controllers=1, agents=6)
        began = time.monotonic()
        cluster.put(harness.chain("c", readmit=True))
        await_cycles(cluster)
        argv = list(cluster.agent("cell")["argv"])
        for option in ("--fault-socket", "--program-socket", "--listen"):
            del argv[argv.index(option):argv.index(option) + 2]
        first = cluster.agent("cell")["pid"]
        os.kill(first, signal.SIGSTOP)  # a spare is let in only once the neighbours no longer hear it either
        self.addCleanup(os.kill, first, signal.SIGCONT)
        spare = self.child(argv, stderr=subprocess.DEVNULL)
        await_cycles(cluster, 250)
        spare.kill()
        spare.wait()
        os.kill(first, signal.SIGCONT)
        await_cycles(cluster)
        self.assertLessEqual(cluster.delivery()["c"]["cycles"], (time.monotonic() - began) * 100 + 1)

    def test_a_cluster_that_is_made_anew_beside_running_agents_runs_real_frames_from_its_own_time_on(self):
        cluster = self.start(test_real_frames.plant(), controllers=1, agents=6)
        for program in (("stage", "edge-1", "reverse"), ("source", "cam-1", "c"), ("sink", "plc-1", "c")):
            self.child([sys.executable, "-B", Path(checked_program.__file__), cluster.dir, *program],
                       stdout=subprocess.DEVNULL)

        def run_chain():
            spec = test_real_frames.chain(readmit=True)
            wait_for(lambda: cluster.request("PUT", "/v1/chains/c", spec).status == 200, "its programs")
            await_cycles(cluster, 5)

        run_chain()
        await_cycles(cluster, 40)
        cluster.kill(cluster.controller(0))
        run("init", "--data-dir", cluster.controller(0)["data_dir"], "--plant", cluster.plant_file, "--replace")
        began = time.monotonic()
        cluster.restart(cluster.controller(0))
        cluster.wait_ready()
        run_chain()
        cycles = cluster.delivery()["c"]["cycles"]
        self.assertLessEqual(cycles, (time.monotonic() - began) * 1e6 / test_real_frames.PERIOD_US)

    def test_a_restore_takes_neither_time_nor_counts_from_an_older_cluster(self):
        older = self.start()
        older.put(harness.chain("c"))
        await_cycles(older, 200)
        began = time.monotonic()
        with harness.Cluster(self.folder / "younger", harness.plant(), controllers=1, agents=1) as younger:
            younger.cli("backup", self.folder / "backup")
        for process in older.manifest["controllers"]:
            older.kill(process)
        run("init", "--data-dir", older.controller(0)["data_dir"], "--replace", "--backup", self.folder / "backup")
        for process in older.manifest["controllers"]:
            older.restart(process)
        older.wait_ready()
        wait_for(lambda: older.request("PUT", "/v1/chains/d", harness.chain("d", readmit=True)).status == 200, "agents")
        wait_for(lambda: "d" in older.delivery(), "their counts")
        self.assertLess(plant_us(older), (time.monotonic() - began + 1) * 1e6)
        self.assertNotIn("c", older.delivery())
