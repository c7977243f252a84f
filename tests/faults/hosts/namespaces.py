"""Gives each controller and agent of a run a network namespace on this machine. Needs root."""
import os
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from pathlib import Path

from checker.history import History
from checker.record import load, now
from hosts.lossy_relay import ip
from hosts.prepare import prepare
from works import PLANTS

RUNNER = Path(__file__).resolve().parents[1] / "real_faults.py"


@contextmanager
def network(addresses):
    """A namespace for each address, on a bridge that has a namespace of its own and no way out."""
    hub = f"check{os.getpid()}"
    spaces = [f"{hub}-{i}" for i in range(len(addresses))]
    with ExitStack() as cleanup:
        for space in [hub, *spaces]:
            ip("netns", "add", space)
            cleanup.callback(ip, "netns", "del", space)
        ip("-n", hub, "link", "add", "name", "hub", "up", "type", "bridge")
        for i, (space, address) in enumerate(zip(spaces, addresses)):
            ip("-n", hub, "link", "add", "name", f"port{i}", "up", "master", "hub", "type", "veth",
               "peer", "name", "wire", "netns", space)
            ip("-n", space, "address", "add", f"{address}/24", "dev", "wire")
            for device in ("lo", "wire"):
                ip("-n", space, "link", "set", device, "up")
        yield spaces


def record_run(options):
    addresses = [f"192.0.2.{i + 1}" for i in range(1 + options.controllers + len(PLANTS[options.plant]().agents))]
    prepare(options, addresses)
    with network(addresses) as spaces:
        start = now() + 2
        machines = [subprocess.Popen(["ip", "netns", "exec", space, sys.executable, "-B", RUNNER, "machine",
                                      options.folder, str(i), f"--start={start}"]) for i, space in enumerate(spaces)]
        try:
            machines[0].wait()
        finally:
            for machine in machines:
                machine.terminate()
            codes = [machine.wait() for machine in machines]
    if any(codes):
        raise RuntimeError(f"the machines ended with {codes}")
    return History(load(*options.folder.glob("record/*")))
