"""Runs the hosted campus on separate machines, with a whole agent for each server, TLS and default settings.

    run.py prepare DIR --controllers H,H,H --hosts H,H,...       once; then copy DIR and its two programs everywhere
    run.py start|load|changes DIR INDEX WORK RESULTS --at TIME   on every machine at once, in this order
    run.py stop DIR INDEX WORK RESULTS                           on every machine
    run.py report DIR RESULTS                                    with every machine's RESULTS somewhere below that

DIR's parent folder must have `hollowmere`, and `player` from `cc -O2 -I sdk bench/campus/player.c`.
INDEX counts the controllers' machines and then the agents', from 0. The next number is the client's. On one machine,
give addresses such as 127.0.1.1. TIME is as `date +%s` gives it, so the machines' wall clocks must agree.
`changes` is a changeover with the faults that `prepare` has planned.
"""
import argparse
import threading
from pathlib import Path

from client import record
from machine import Machine
from prepare import prepare
from report import report
from sampler import measure


def play(options: argparse.Namespace) -> None:
    machine = Machine(options)
    options.results.mkdir(parents=True, exist_ok=True)
    is_client = machine.index == len(machine.layout.hosts)
    if options.step == "stop":
        return None if is_client else machine.stop(options.results)
    until = options.at + (machine.layout.seconds if options.step == "changes" else options.seconds)
    if is_client:
        machine.work.mkdir(parents=True, exist_ok=True)
        return record(machine.layout, options.step, options.at, until, options.results, machine.work)
    if options.step == "start":
        machine.start(options.at)
    elif options.step == "changes":
        threading.Thread(target=machine.do_faults, args=(options.at,)).start()
    measure(machine, until, options.results / f"{options.step}.{machine.index}.machine.gz")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True, dest="step")
    steps = {name: commands.add_parser(name) for name in ("prepare", "start", "load", "changes", "stop", "report")}
    for name, step in steps.items():
        step.set_defaults(run={"prepare": prepare, "report": report}.get(name, play))
        step.add_argument("dir", type=Path)
        if name not in ("prepare", "report"):
            step.add_argument("index", type=int)
            step.add_argument("work", type=Path, help="for the processes' data, sockets and logs")
        if name != "prepare":
            step.add_argument("results", type=Path)
        if name in ("start", "load", "changes"):
            step.add_argument("--at", type=int, required=True)
        if name in ("start", "load"):
            step.add_argument("--seconds", type=float, default=30, help="how long it is watched")
    add = steps["prepare"].add_argument
    add("--controllers", required=True)
    add("--hosts", required=True)
    add("--servers", type=int, default=1000)
    add("--seed", type=int, default=1)
    add("--seconds", type=int, default=600, help="how long the changeover lasts")
    add("--changes-per-second", type=int, default=20)
    add("--real-hz", type=float, default=12, help="a kind's real frames a second, at most, as a mean over its chains")
    add("--real-bytes", type=float, default=400_000, help="the same for its bytes a second")
    add("--pauses", type=Path, help="declare what `measure-host --pauses SECONDS -o json` has printed on a machine")
    add("--round-trip-us", type=int, default=0, help="with that, also declare this round trip between machines")
    add("--agent-switches", action="store_true", help="an agent on every switch, and no hosts or real frames")
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
