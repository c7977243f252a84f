"""One machine's part of a run: starts its processes, causes its share of the faults, and records when it did."""
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import operators
from checker.record import Record, now, sleep_until
from endpoint import Access
from hosts.lossy_relay import Relay
from recorder import Recorder
from stalls import StallMeter

HERE = Path(__file__).resolve().parent
# The clients stop this long after the last scene. The other machines go on until they are told to stop, or that long.
LAST_CALLS_S, LONGEST_CLOSING_S = 1, 400
SIGNALS = {"pause": (signal.SIGSTOP, signal.SIGCONT), "fail": (signal.SIGUSR1,) * 2, "slow": (signal.SIGUSR2,) * 2}


class Process:
    def __init__(self, machine, name):
        self.machine, self.name, self.about = machine, name, machine.setup["processes"][name]
        self.program = machine.folder / "hollowmere"
        self.data, self.steps = machine.disk / name, machine.folder / "logs" / f"{name}.clock"
        is_new = not self.steps.exists()
        self.steady_s = 0
        self.steps.write_bytes(bytes(16))
        if name == "controller-0" and is_new:
            subprocess.run([self.program, "init", "--data-dir", self.data, "--plant", machine.folder / "plant.json"],
                           check=True, capture_output=True)
        self.start()

    def start(self):
        about, folder, setup = self.about, self.machine.folder, self.machine.setup
        address = setup["addresses"][about["machine"]]
        argv = [self.program, about["kind"], "--credentials", folder / "certs" / self.name,
                "--controllers", ",".join(setup["controllers"])]
        more = {"LD_LIBRARY_PATH": str(folder), "LD_PRELOAD": "stepped_clock.so", "CLOCK_STEP_FILE": str(self.steps)}
        if about["kind"] == "controller":
            argv += ["--index", about["index"], "--data-dir", self.data, "--api", address, "--planners", 2]
        elif about["kind"] == "agent":
            argv += ["--listen", f"{address}:{about['ports'][0]}", "--payload-port", about["ports"][1],
                     "--traffic", setup["traffic"], "--program-socket", f"programs/{self.name}",
                     "--nodes", *about["nodes"]]
        else:
            argv = [sys.executable, "-B", "-m", "hosts.real_programs", folder, *about["program"].values()]
            more = {"PYTHONPATH": f"{HERE.parent}:{HERE.parents[2] / 'sdk'}"}
        with open(folder / "logs" / f"{self.name}.log", "a") as log:
            self.child = subprocess.Popen(list(map(str, argv)), start_new_session=True, stdout=log, stderr=log,
                                          env=os.environ | more, cwd=folder)

    def end(self, number):
        if self.child.poll() is not None:
            self.machine.record.add("trouble",
                                    message=f"{self.name} had stopped by itself, with {self.child.returncode}")
        self.child.send_signal(number)
        self.child.wait()

    def step_clocks(self, wall_s, steady_s):
        self.steady_s += steady_s
        with open(self.steps, "r+b") as file:
            file.write(struct.pack("qq", int(self.steady_s * 1e9), int(wall_s * 1e9)))

    @contextmanager
    def suffering(self, fault):
        if fault["act"] == "clock":
            self.step_clocks(fault.get("wall_s", 0), fault.get("steady_s", 0))
            yield
            self.step_clocks(0, 0)
        elif fault["act"] in SIGNALS:
            self.child.send_signal(SIGNALS[fault["act"]][0])
            yield
            self.child.send_signal(SIGNALS[fault["act"]][1])
        else:
            self.end(signal.SIGTERM if fault["act"] == "upgrade" else signal.SIGKILL)
            yield
            if fault.get("wipe"):
                shutil.rmtree(self.data)
            if fault["act"] == "upgrade":
                self.program = self.machine.folder / "hollowmere-next"
            self.start()


class Machine:
    def __init__(self, folder, index, start, disk):
        self.folder, self.index, self.disk = folder, index, disk
        self.setup = json.loads((folder / "setup.json").read_text())
        self.setup["zero"] = start + self.setup["load_s"]
        for path in (disk, folder / "logs", folder / "programs", folder / "record"):
            path.mkdir(exist_ok=True)
        self.record = Record(folder / "record" / f"machine-{index}-{os.getpid()}.jsonl")
        self.access = Access([f"https://{host}:7401" for host in self.setup["controllers"]],
                             (folder / "certs/client/token").read_text().strip(), folder / "certs/client/ca.pem")
        self.addresses = [socket.gethostbyname(address) for address in self.setup["addresses"]]
        if any(flow["from"] == index for fault in self.setup["faults"] for flow in fault.get("flows", [])):
            self.relay = Relay(self.addresses[index], self.addresses[index - 1])
        self.processes, self.closing = {}, threading.Event()

    def leads(self, process):
        endpoint = self.access.endpoint(process.about["index"])
        reply = endpoint.call("GET", "/v1/cluster", timeout=1)
        endpoint.close()
        return reply.code == 200 and reply.body["leader"] == process.about["index"]

    def cause(self, fault, process):
        due = self.setup["zero"] + fault["at"]
        if now() > due + 1 or self.closing.wait(due - 0.1 - now()) or fault.get("leader") and not self.leads(process):
            return
        sleep_until(due)
        if fault["act"] == "impair":
            targets = [(self.addresses[flow["to"]], port) for flow in fault["flows"] if flow["from"] == self.index
                       for port in flow["ports"] or [None]]
            effect = self.relay.impair(targets, fault.get("loss", 0), fault.get("delay_s", 0))
        else:
            effect = process.suffering(fault)
        begun = now()
        with effect:
            start = now()
            time.sleep(fault["hold"])
            end = now()
        about = process.about if process and fault["how"] != "wall clock" else {}
        self.record.add("fault", how=fault["how"], begun=begun, start=start, end=end, scene=fault["number"],
                        controllers=[about["index"]] if "index" in about else [], nodes=about.get("nodes", []),
                        links=fault.get("links", []),
                        **{name: some[name] for name, some in
                           [("program", about), ("faint_links", fault), ("deaf_nodes", fault)] if name in some})

    def watched(self):
        def nodes(about):
            return about.get("nodes") or [about["program"]["node"]] if about["kind"] != "controller" else []

        return [(process.child.pid, process.about["kind"], nodes(process.about))
                for process in self.processes.values()] + [(os.getpid(), "recorder", [])] * (self.index == 0)

    def start_faults(self):
        for fault in self.setup["faults"]:
            victims = [self.processes[name] for name in fault["processes"] if name in self.processes]
            if not fault["processes"] and any(flow["from"] == self.index for flow in fault["flows"]):
                victims = [None]
            for process in victims:
                threading.Thread(target=self.cause, args=(fault, process), daemon=True).start()

    def drive_clients(self, end):
        with Recorder(self.access, self.record, self.setup["seed"], cast=operators.cast(self.setup), prefix="",
                      traffic=self.setup["traffic"], program=self.folder / "hollowmere-next"):
            sleep_until(end + LAST_CALLS_S)

    def run(self):
        end = self.setup["zero"] + self.setup["seconds"]
        try:
            for name, about in self.setup["processes"].items():
                if about["machine"] == self.index:
                    self.processes[name] = Process(self, name)
            has_disk = any("index" in process.about for process in self.processes.values())
            with StallMeter(self.folder / "record" / f"stalls-{self.index}-{os.getpid()}.jsonl",
                            self.disk / f"synced-{self.index}" if has_disk else "", self.watched):
                self.start_faults()
                self.drive_clients(end) if self.index == 0 else sleep_until(end + LONGEST_CLOSING_S)
        finally:
            self.closing.set()
            for process in self.processes.values():
                process.end(signal.SIGKILL)
