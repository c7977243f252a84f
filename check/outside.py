"""Runs the whole check on this machine, with a network namespace for each controller and agent. Needs root."""
import argparse
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from lossy_relay import ip
from prepare import HERE, add_options, prepare
from works import PLANTS


@contextmanager
def network(addresses: list[str]) -> Iterator[list[str]]:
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


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser)
    options = parser.parse_args()
    machines = 1 + options.controllers + len(PLANTS[options.plant]().agents)
    addresses = [f"192.0.2.{i + 1}" for i in range(machines)]
    prepare(options, addresses)
    with network(addresses) as spaces:
        start = time.time() + 2
        parts = [subprocess.Popen(["ip", "netns", "exec", space, sys.executable, HERE / "one_machine.py",
                                   options.folder, str(i), f"--start={start}", *["--shares-host"][:i]])
                 for i, space in enumerate(spaces)]
        try:
            for part in parts:
                part.wait()
        finally:
            for part in parts:
                part.terminate()
    return subprocess.run([sys.executable, HERE / "verdicts.py", options.folder]).returncode


if __name__ == "__main__":
    sys.exit(main())
