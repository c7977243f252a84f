"""One line's ten chains beside a neighbour that floods and spins: once attached, and once over plain UDP.

The neighbour's source sends frames through the first cell as fast as it can, and its stage spins. More spinners load
the processors. All of these have an ordinary priority. Over UDP a process stands for each switch; those, and the
chains' own programs, have the same priority as the programs of the attached chains. The attached neighbour
floods its own socket, which is a device's way into the plant. Nobody floods the agents' UDP ports.
"""
from __future__ import annotations

import subprocess
import time

import hall
from rig import Rig, Window, report

LINE = hall.MAIN[0]
FLOODERS = 4  # one alone sends no faster than a switch's process forwards


def start_udp(rig: Rig, job: str, *arguments: object, log: str | None = None) -> int:
    child = rig.start(job, "udp", *arguments, log=log, stderr=subprocess.PIPE)
    assert child.stderr
    with child.stderr:
        return int(child.stderr.readline())


def beside_spinners(rig: Rig, seconds: float, spinners: int) -> Window:
    first = len(rig.children)
    for _ in range(spinners):
        start_udp(rig, "spin")
    with Window() as window:
        time.sleep(seconds)
    rig.end(rig.children[first:])
    return window


def attached(rig: Rig, seconds: float, spinners: int) -> tuple[bool, int]:
    deadline_us = rig.least_deadline(LINE.chains, hall.TARGET_US, 2_000)
    specs = LINE.chains(deadline_us)
    rig.run(specs)
    bully = LINE.chain("neighbour", hall.CHAINS_IN_CELL * len(LINE.cells), 5 * deadline_us)
    bully["stages"][0]["program"] = "spin"
    for edge in LINE.edges:
        rig.start("spin", edge, "spin")
    for _ in range(FLOODERS):
        rig.start("flood", bully["source"], "neighbour")
    time.sleep(1)
    rig.cli("apply", "-f", "-", "--no-wait", given=bully)
    window = beside_spinners(rig, seconds, spinners)
    rig.retire(specs)
    heard = [rig.heard(spec["id"], window) for spec in specs]
    return report(f"Attached, beside the neighbour and {spinners} spinners ({window.host})", heard,
                  deadline_us), deadline_us


def plain_udp(rig: Rig, seconds: float, spinners: int, deadline_us: int) -> None:
    switch = start_udp(rig, "relay")
    cells = [start_udp(rig, "relay") for _ in LINE.cells]
    stages = [start_udp(rig, "stage") for _ in LINE.edges * hall.LANES]
    names = [f"udp-{i}" for i in range(hall.CHAINS_IN_CELL * len(cells))]
    for i, name in enumerate(names):
        cell, sink = cells[i % len(cells)], start_udp(rig, "sink", log=name)
        start_udp(rig, "source", i * hall.PERIOD_US // len(names), cell, switch, stages[i % len(stages)], switch, cell,
                  sink)
    time.sleep(1)
    with Window() as calm:
        time.sleep(min(seconds, 5))
    spinning = [start_udp(rig, "spin") for _ in LINE.edges]
    for _ in range(FLOODERS):
        start_udp(rig, "flood", 0, cells[0], switch, spinning[0])
    window = beside_spinners(rig, seconds, spinners)
    time.sleep(0.5)
    rig.end(rig.children)
    report(f"Plain UDP, with no neighbour ({calm.host})", [rig.heard(name, calm) for name in names], deadline_us)
    report(f"Plain UDP, beside the neighbour and {spinners} spinners ({window.host})",
           [rig.heard(name, window) for name in names], deadline_us)
