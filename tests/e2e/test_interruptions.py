"""Machines that stand still, lose power, cannot log, or come back after they have been replaced."""
import fcntl
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import harness
from harness import alive, wait_for
from test_real_frames import plant
from test_sick_programs import chain


class Interruptions(harness.TestCase):
    def run_programs(self, **options):
        self.cluster = self.start(plant(), **options)
        self.log = self.folder / "sink.jsonl"
        self.programs = [self.program("stage", "edge-1", "model"), self.program("source", "cam-1", "c"),
                         self.program("sink", "plc-1", "c", stdout=self.enterContext(self.log.open("w")))]
        wait_for(lambda: len(self.cluster.get("/v1/cluster")["programs"]) == 3, "the programs")
        self.cluster.put(chain(readmit=True), wait="running")
        self.hear(None)

    def program(self, *arguments, **options):
        script = Path(__file__).with_name("moody_program.py")
        child = subprocess.Popen([sys.executable, "-B", script, self.cluster.folder, *arguments], **options)
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)
        return child

    def heard(self):
        return [json.loads(line) for line in self.log.read_text().split("\n")[:-1]]

    def hear(self, cause):
        before = len(self.heard())
        wait_for(lambda: cause in [one["cause"] for one in self.heard()[before:]], f"a result with the cause {cause}")

    def test_no_instance_is_named_twice_though_the_agents_outlast_the_log_and_then_stop_too(self):
        self.run_programs(agents=1)
        for process in self.cluster.manifest["controllers"]:
            self.cluster.kill(process)
        last = self.heard()[-1]["instance"]
        wait_for(lambda: self.heard()[-1]["instance"] > last + 3_000_000, "the chain to run on")
        self.cluster.down()
        self.cluster.up()
        self.hear(None)
        instances = [one["instance"] for one in self.heard()]
        self.assertEqual(instances, sorted(set(instances)))

    def test_plant_time_does_not_go_back_to_that_of_a_restored_backup(self):
        cluster = self.start(agents=1)
        backup = self.folder / "backup"
        cluster.cli("backup", backup)
        first_us = cluster.get("/v1/cluster")["plant_us"]
        last_us = wait_for(lambda: (now := cluster.get("/v1/cluster")["plant_us"]) > first_us + 3_000_000 and now)
        cluster.down()
        harness.run("init", "--data-dir", cluster.controller(0)["data_dir"], "--backup", backup, "--replace")
        cluster.up()
        self.assertGreater(cluster.get("/v1/cluster")["plant_us"], last_us)

    def test_an_agent_that_wakes_after_a_spare_has_taken_its_node_is_rejected_and_named(self):
        cluster = self.start(agents=6)
        old = cluster.agent("edge-1")
        os.kill(old["pid"], signal.SIGSTOP)
        wait_for(lambda: cluster.get("/v1/nodes/edge-1")["condition"] == "failed", "the node to fail")
        argv = list(old["argv"])
        for option in ("--fault-socket", "--program-socket", "--listen"):
            del argv[argv.index(option):argv.index(option) + 2]
        spare = subprocess.Popen(argv, stderr=subprocess.DEVNULL)
        self.addCleanup(spare.wait)
        self.addCleanup(spare.kill)
        wait_for(lambda: cluster.get("/v1/nodes/edge-1")["condition"] == "healthy", "the spare")
        os.kill(old["pid"], signal.SIGCONT)
        wait_for(lambda: [one for one in cluster.get("/v1/cluster")["attention"]
                          if one["kind"] == "second_agent" and one["names"][0].startswith("edge-1 from ")], "its name")
        wait_for(lambda: alive(old["pid"]) != (spare.poll() is None), "one of them to end")
        cluster.put(harness.chain("c", on=["edge-1"], readmit=True))
        cluster.wait_state("c", "running")

    def test_an_agent_whose_log_is_not_read_goes_on_serving(self):
        cluster = self.start(controllers=1, agents=6)
        agent = cluster.agent("edge-1")
        cluster.kill(agent)
        unread, log = os.pipe()
        self.addCleanup(os.close, unread)
        self.addCleanup(os.close, log)
        os.write(log, bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
        wait_for(lambda: cluster.get("/v1/nodes/edge-1")["condition"] == "failed", "the node to fail")
        again = subprocess.Popen(agent["argv"], stderr=log)
        self.addCleanup(again.wait)
        self.addCleanup(again.kill)
        wait_for(lambda: cluster.get("/v1/nodes/edge-1")["condition"] == "healthy", "the node to return")

    def test_a_pause_of_the_machine_during_a_turn_is_no_hang(self):
        self.run_programs(controllers=1, agents=1)
        processes = self.cluster.manifest["agents"] + self.cluster.manifest["controllers"]
        mood = self.cluster.folder / "edge-1"
        mood.write_text("hangs")
        time.sleep(0.15)  # so that it is in a turn
        for process in processes:
            os.kill(process["pid"], signal.SIGSTOP)
        self.programs[0].send_signal(signal.SIGSTOP)
        mood.unlink()
        time.sleep(2.2)
        for process in processes:
            os.kill(process["pid"], signal.SIGCONT)
        time.sleep(0.05)
        self.programs[0].send_signal(signal.SIGCONT)
        self.hear(None)
        self.assertNotIn("revoked", [one.get("state") for one in self.cluster.get("/v1/history?chain=c")["entries"]])
