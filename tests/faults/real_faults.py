"""Runs a full plant of works.py under load and real faults, with a host for each controller and agent, over TLS.

    sudo python3 real_faults.py here /tmp/run --plant mill        # in network namespaces, and checks the record

On separate machines, whose wall clocks must agree within about 50 ms:

    python3 real_faults.py prepare run --addresses m0,m1,m2,m3,m4,m5,m6,m7    # then copy run/ to each
    python3 real_faults.py machine run INDEX --start UNIX_TIME                # on each, with one time
    python3 check.py --timed run/record/*                                     # with every run/record/ copied back

The first machine has the clients, the next three a controller each, and the rest share the agents. When the first has
ended, send the others SIGTERM. Loss and delay need root; `--mix signals` does not. After a loss of power, run the same
command again, and list that fault as checker/fault_times.py describes.
"""
import argparse
import signal
import sys
from pathlib import Path

import check
from checker.record import sleep_until
from hosts import namespaces
from hosts.machine import Machine
from hosts.prepare import add_options, prepare


def parser():
    main = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = main.add_subparsers(dest="command", required=True)
    here, apart, machine = map(commands.add_parser, ["here", "prepare", "machine"])
    for command in (here, apart, machine):
        command.add_argument("folder", type=lambda text: Path(text).resolve())
    add_options(here)
    add_options(apart)
    apart.add_argument("--addresses", required=True, help="each machine's IPv4 address or name, with commas")
    machine.add_argument("index", type=int, help="this machine's place among the addresses")
    machine.add_argument("--start", type=float, required=True, help="Unix time, the same on every machine")
    machine.add_argument("--disk", type=Path, help="the folder for a controller's data [default: in the run's]")
    return main


def main():
    options = parser().parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    if options.command == "here":
        return bool(check.report(namespaces.record_run(options), timed=True))
    if options.command == "prepare":
        return prepare(options, options.addresses.split(","))
    sleep_until(options.start)
    return Machine(options.folder, options.index, options.start, options.disk or options.folder / "data").run()


if __name__ == "__main__":
    sys.exit(main())
