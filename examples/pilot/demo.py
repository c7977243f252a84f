#!/usr/bin/env python3
"""Inspects strip across a ring of Linux bridges, through a file copy, a cut and the loss of the cameras' host.

`hollowmere`, its Python module and the package `bed` must be found. Building the ring takes root. Other users get the
same plant from `hollowmere up`, with no switches and no file copy. Exits 1 if a promise was not kept.

At its full size it keeps about two cores busy. PILOT_SHRINK=10 gives links and pictures a tenth of that size.
"""
from __future__ import annotations

import contextlib
import json
import signal
import socket
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any, Callable

import camera
from hollowmere import now_us
from sites import CAMERAS, Desk, Ring

Json = dict[str, Any]
TWO_SECONDS_US = 2_000_000


def wait_for(condition: Callable[[], object], what: str) -> None:
    end = time.monotonic() + 60
    while not condition():
        if time.monotonic() > end:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.1)


def is_on_time(period: Json) -> bool:
    return period["cause"] is None and bool(period["heard_us"] <= period["deadline_us"])


class Pilot:
    """`facts` must hold on any machine, and `timings` on one that is not too busy."""

    def __init__(self, site: Ring | Desk, cleanup: contextlib.ExitStack):
        self.site = site
        self.heard: list[Json] = []  # by the PLC
        self.facts: list[tuple[bool, str]] = []
        self.timings: list[tuple[bool, str]] = []
        plc = cleanup.enter_context(site.plc_socket())
        threading.Thread(target=self.listen, args=[plc], daemon=True).start()
        site.start_programs(*plc.getsockname())
        site.cli("apply", "-f", site.file("top.yaml"), "-f", site.file("line.yaml"), "--no-wait")
        self.paces = self.booked_paces()
        self.await_results()

    def listen(self, plc: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                self.heard.append({**json.loads(plc.recv(2000)), "heard_us": now_us()})

    def status(self, chain: str) -> Any:
        return json.loads(self.site.cli("get", chain, "-o", "json"))

    def hops(self, chain: str) -> Any:
        return self.status(chain)["grants"][0]["hops"]

    def booked_paces(self) -> dict[str, float]:
        """Of each chain's camera, in Mbit/s. A slot has 125 us."""
        return {chain: self.hops(chain)[0]["runs"][0][2] * 8 / 125 for chain in CAMERAS}

    def await_results(self) -> None:
        def is_settled(chain: str) -> bool:
            status = self.status(chain)
            return status["state"] == "running" and all(grant["phase"] == "active" for grant in status["grants"])
        wait_for(lambda: all(map(is_settled, CAMERAS)), "both chains to run")
        first = len(self.heard)
        wait_for(lambda: {period["chain"] for period in self.heard[first:] if not period["cause"]} == set(CAMERAS),
                 "results of both chains")

    def copy_file(self, ring: Ring) -> None:
        server = self.camera_host()
        megabytes = 800 // camera.SHRINK
        print(f"Copying {megabytes} MB to {server} from a PC on the ring.")
        first, began = len(self.heard), time.monotonic()
        arrived = ring.bed.copy_file("sw-1", server, megabytes).wait() == 0
        took_s, periods = time.monotonic() - began, self.heard[first:]
        print(f"  The PLC heard: {dict(Counter(period['cause'] or 'ok' for period in periods))}")
        on_time = sum(map(is_on_time, periods))
        self.facts.append((arrived, f"The file arrived, at {8 * megabytes / took_s:.0f} Mbit/s"))
        self.timings.append((on_time >= 0.99 * len(periods) > 0,
                             f"On time by the PLC's clock during the copy: {on_time} of {len(periods)}"))

    def camera_host(self) -> str:
        return "edge-" + str(self.hops("top")[0]["links"][-1]).removeprefix("e")

    def survive(self, words: str, harm: Callable[[], None]) -> None:
        print(f"{words}.")
        first, began_us = len(self.heard), now_us()
        harm()
        time.sleep(2.5)
        self.await_results()
        periods, ended_us = self.heard[first:], now_us()
        for chain in CAMERAS:
            own = [period for period in periods if period["chain"] == chain]
            times = [began_us, *(period["heard_us"] for period in own if is_on_time(period)), ended_us]
            gap_us = max(later - earlier for earlier, later in zip(times, times[1:]))
            way = " ".join(hop.get("node") or ",".join(hop["links"]) for hop in self.hops(chain))
            print(f"  {chain}: {dict(Counter(period['cause'] or 'ok' for period in own))}, and now takes {way}")
            self.timings.append((gap_us <= TWO_SECONDS_US, f"{words} left {chain} a gap of {gap_us // 1000} ms"))

    def play(self) -> None:
        if isinstance(self.site, Ring):
            self.copy_file(self.site)
        trunk = next(link for hop in self.hops("line") for link in hop.get("links", []) if link.startswith("r"))
        self.survive(f"Cutting {trunk}", lambda: self.site.cut(trunk))
        self.site.mend(trunk)
        host = self.camera_host()
        self.survive(f"Switching {host} off", lambda: self.site.switch_off(host))
        heard = list(self.heard)
        results = [period for period in heard if not period["cause"]]
        crops = [line.split()[1] for line in (self.site.folder / "archive.txt").read_text().split("\n")[:-1]]
        tracked = [result for result in results if result["chain"] == "top"]
        rejected = Counter(place for result in tracked for place in result["reject"])
        seen = {result["position"] + row for result in tracked for row in result["rows"]}
        # A result that the PLC's program took too late may have had a reject.
        too_late = sum(period["skipped"] + (period["cause"] == "late") for period in heard)
        self.facts += [
            (all(result["rows"] == camera.defects(result["chain"], result["position"]) for result in results),
             f"All {len(results)} results match their pictures"),
            (len({(period["chain"], period["instance"]) for period in heard}) == len(heard),
             "The PLC heard of no period twice"),
            (set(rejected.values()) == {1} and len(seen - rejected.keys()) <= too_late,
             f"Of {len(seen)} defects, {len(rejected)} were rejected, and none twice"),
            (self.booked_paces() == self.paces, f"The cameras have kept their paces of {self.paces} Mbit/s"),
            (set(crops) == {"1"}, f"Each of the archive's {len(crops)} pictures shows a defect")]
        if isinstance(self.site, Ring):
            self.facts.append((not self.site.bed.drops(), "No queue dropped a reserved packet"))


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="hollowmere-demo-") as folder, contextlib.ExitStack() as cleanup:
        site: Ring | Desk
        try:
            site = Ring(Path(folder), cleanup)
            print("Two cameras, three servers, a PLC and an archive are on a ring of three Linux bridges.")
        except PermissionError:
            print("Only root may build the ring of bridges, so its plant runs with `up`, and no file is copied.")
            site = Desk(Path(folder), cleanup)
        pilot = Pilot(site, cleanup)
        pilot.play()
    print()
    for kept, words in pilot.facts + pilot.timings:
        print(f"  {'kept  ' if kept else 'BROKEN'}  {words}")
    all_kept = all(kept for kept, _ in pilot.facts + pilot.timings)
    print(f"\nVerdict: {'all' if all_kept else 'NOT all'} kept.")
    return 0 if all_kept else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(130)
