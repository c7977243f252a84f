"""One machine's part of a run: starts its processes, causes its share of the faults, and records when it did."""
import argparse
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from caller import Caller
from lossy_relay import Relay
from stall_meter import watch_threads
from tape import Json, Tape, background, read_setup, sleep_until

HERE = Path(__file__).resolve().parent
CLOSING_S = 16


class Process:
    def __init__(self, folder: Path, setup: Json, name: str):
        self.folder, self.setup, self.name = folder, setup, name
        self.about: Json = setup["processes"][name]
        self.program = folder / "hollowmere"
        self.data = folder / "data" / name
        self.steps = folder / "data" / f"{name}.clock"
        self.steady_s = 0.0
        self.steps.write_bytes(bytes(16))
        if name == "controller-0":
            subprocess.run([self.program, "init", "--data-dir", self.data, "--plant", folder / "plant.json"],
                           check=True, capture_output=True)
        self.start()

    def start(self) -> None:
        about, folder = self.about, self.folder
        address = self.setup["addresses"][about["machine"]]
        argv: list[object] = [self.program, about["role"], "--credentials", folder / "certs" / self.name,
                              "--controllers", ",".join(self.setup["controllers"])]
        more = {"LD_PRELOAD": str(folder / "clock_shim.so"), "CLOCK_STEPS": str(self.steps)}
        if about["role"] == "controller":
            argv += ["--index", about["index"], "--data-dir", self.data, "--api", address, "--planners", 2]
        elif about["role"] == "agent":
            argv += ["--listen", f"{address}:{about['ports'][0]}", "--payload-port", about["ports"][1],
                     "--traffic", self.setup["traffic"], "--program-socket", f"programs/{self.name}",
                     "--nodes", *about["nodes"]]
        else:
            argv = [sys.executable, HERE / "real_programs.py", folder, about["part"], about["node"], about["name"]]
            more = {"PYTHONPATH": str(HERE.parent / "sdk")}
        with open(folder / "logs" / f"{self.name}.log", "a") as log:
            self.child = subprocess.Popen([str(word) for word in argv], start_new_session=True,
                                          stdout=log, stderr=log, env=os.environ | more, cwd=folder)

    def pid(self) -> int:
        return self.child.pid

    def end(self, how: signal.Signals, tape: Tape) -> None:
        if self.child.poll() is not None:
            tape.write("died", process=self.name, code=self.child.returncode)
        self.child.send_signal(how)

    def step_clocks(self, wall_s: float, steady_s: float) -> None:
        self.steady_s += steady_s
        with open(self.steps, "r+b") as file:
            file.write(struct.pack("qq", int(wall_s * 1e9), int(self.steady_s * 1e9)))


class Machine:
    def __init__(self, folder: Path, index: int):
        self.index, self.setup, self.tape = index, read_setup(folder), Tape(folder, f"machine-{index}")
        for name in ("data", "logs", "programs"):
            (folder / name).mkdir(exist_ok=True)
        self.caller = Caller(folder, self.setup)
        self.addresses = [socket.gethostbyname(address) for address in self.setup["addresses"]]
        if any(fault["act"] == "impair" for fault in self.setup["faults"]):
            self.relay = Relay(self.addresses[index], self.addresses[index - 1])
        self.processes = {name: Process(folder, self.setup, name) for name, about in self.setup["processes"].items()
                          if about["machine"] == index}

    @contextmanager
    def done_to(self, process: Process, fault: Json) -> Iterator[None]:
        if fault["act"] == "clock":
            process.step_clocks(fault.get("wall_s", 0), fault.get("steady_s", 0))
            yield
            process.step_clocks(0, 0)
        elif fault["act"] == "pause":
            process.child.send_signal(signal.SIGSTOP)
            yield
            process.child.send_signal(signal.SIGCONT)
        else:
            process.end(signal.SIGTERM if fault["act"] == "upgrade" else signal.SIGKILL, self.tape)
            yield
            process.child.wait()
            if fault.get("wipe"):
                shutil.rmtree(process.data)
            if fault["act"] == "upgrade":
                process.program = process.folder / "hollowmere-next"
            process.start()

    def cause(self, fault: Json, name: str | None, zero: float) -> None:
        sleep_until(zero + fault["at"] - 0.1)
        if name and fault.get("leader"):
            index = self.processes[name].about["index"]
            if self.caller.ask(index, "GET", "/v1/cluster", timeout=1)[1].get("leader") != index:
                return
        sleep_until(zero + fault["at"])
        if fault["act"] == "impair":
            targets = [(self.addresses[flow["to"]], port) for flow in fault["flows"] if flow["from"] == self.index
                       for port in flow["ports"] or [None]]
            effect = self.relay.impair(targets, fault.get("loss", 0), fault.get("delay_s", 0))
        else:
            effect = self.done_to(self.processes[str(name)], fault)
        begun = time.time()
        with effect:
            in_force = time.time()
            time.sleep(fault["hold"])
            until = time.time()
        self.tape.write("fault", id=fault["id"], process=name, begun=begun, in_force=in_force, until=until)

    def run(self, zero: float) -> None:
        for name, process in self.processes.items():
            of = "controller" if "index" in process.about else "core"
            background(watch_threads, self.tape, name, of, process.pid)
        for fault in self.setup["faults"]:
            for name in self.processes.keys() & fault["processes"]:
                background(self.cause, fault, name, zero)
            if not fault["processes"] and any(flow["from"] == self.index for flow in fault["flows"]):
                background(self.cause, fault, None, zero)
        try:
            sleep_until(zero + self.setup["seconds"] + CLOSING_S + self.setup["chains"] / 2000)
        finally:
            for process in self.processes.values():
                process.end(signal.SIGKILL, self.tape)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("index", type=int, help="this machine's place among the addresses")
    parser.add_argument("--start", type=float, required=True, help="Unix time, the same on every machine")
    parser.add_argument("--shares-host", action="store_true", help="machine 0 measures the stalls for this one too")
    options = parser.parse_args()
    folder = options.folder.resolve()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    sleep_until(options.start)
    zero = options.start + read_setup(folder)["load_s"]
    helpers = [] if options.shares_host else [["stall_meter.py", str(options.index)]]
    helpers += [["observers.py", str(zero)], ["operators.py", str(zero)]] if options.index == 0 else []
    children = [subprocess.Popen([sys.executable, HERE / script, folder, argument]) for script, argument in helpers]
    try:
        Machine(folder, options.index).run(zero)
    finally:
        for child in children:
            child.kill()


if __name__ == "__main__":
    main()
