"""One machine's probes, the cluster's commands, and what the sinks have written."""
from __future__ import annotations

import json
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any, Callable, NamedTuple

import hall
from hall import Json

ROOT = Path(__file__).parents[2]
BINARY = os.path.abspath(os.environ.get("HOLLOWMERE", ROOT / "build/bin/hollowmere"))
# As docs/programs.md advises, the probes get a real-time priority below the agents', where this user may have one.
REAL_TIME = subprocess.run(["chrt", "-f", "20", "true"], capture_output=True).returncode == 0


def at_priority(priority: int) -> list[str]:
    return ["chrt", "--reset-on-fork", "-f", str(priority)] if REAL_TIME else []


def now_us() -> int:
    return time.monotonic_ns() // 1000


def remark(text: str) -> None:
    print(time.strftime("%T"), text, file=sys.stderr, flush=True)


def wait_for(condition: Callable[[], object], what: str, seconds: float = 90) -> None:
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            raise TimeoutError(f"still waiting for {what}")
        time.sleep(0.2)


def spread(values: list[int]) -> str:
    ordered = sorted(values) or [0]
    shares = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "longest": 1}
    return ", ".join(f"{name} {ordered[int(share * (len(ordered) - 1))]}" for name, share in shares.items()) + " us"


class Window:
    """A stretch of time, and the share of the processors' time that was used, and stolen by the hypervisor."""

    def __enter__(self) -> Window:
        self.begin_us, self._ticks = now_us(), self._read()
        return self

    def __exit__(self, *_: object) -> None:
        self.end_us = now_us()
        spent = [after - before for after, before in zip(self._read(), self._ticks)]
        total = max(sum(spent), 1)
        self.host = f"{(self.end_us - self.begin_us) / 1e6:.0f} s, {1 - (spent[3] + spent[4]) / total:.0%} of " \
                    f"{os.cpu_count()} cores busy, {spent[7] / total:.2%} stolen"

    @staticmethod
    def _read() -> list[int]:
        return [int(ticks) for ticks in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]


class Heard(NamedTuple):
    """What one sink heard in a window."""
    periods: int
    latencies_us: list[int]  # of intact results, from the source's release
    causes: Counter[str]
    disordered: int  # twice, or after a later one
    longest_gap: int  # periods in a row with no result

    def on_time(self, deadline_us: int) -> float:
        return sum(us <= deadline_us for us in self.latencies_us) / self.periods


class Rig:
    def __init__(self, folder: Path, client: list[str]):
        """Programs find their sockets in `folder`. `client` tells the commands where the cluster is."""
        self.folder = folder
        self.client = client
        self.probe = folder / "probe"
        self.children: list[subprocess.Popen[bytes]] = []
        self.ends: dict[str, list[subprocess.Popen[bytes]]] = {}
        (folder / "heard").mkdir(parents=True, exist_ok=True)
        subprocess.run(["cc", "-O2", "-I", ROOT / "sdk", "-o", self.probe, Path(__file__).with_name("probe.c")],
                       check=True)

    def __enter__(self) -> Rig:
        return self

    def __exit__(self, *_: object) -> None:
        self.end(self.children)

    @staticmethod
    def end(children: list[subprocess.Popen[bytes]]) -> None:
        for child in children:
            child.terminate()
        for child in children:
            child.wait()

    def cli(self, *arguments: object, given: object = None, allow: tuple[int, ...] = (0,)) -> Any:
        done = subprocess.run([BINARY, *map(str, arguments), *self.client, "-o", "json"], input=json.dumps(given),
                              text=True, capture_output=True)
        if done.returncode not in allow:
            raise RuntimeError(f"{arguments} exited with {done.returncode}: {done.stderr} {done.stdout[:1500]}")
        return json.loads(done.stdout or "null")

    def start(self, job: str, *arguments: object, log: str | None = None, **options: Any) -> subprocess.Popen[bytes]:
        priority = [] if job in ("flood", "spin") else at_priority(10)
        command = [*priority, self.probe, job, hall.FRAME_BYTES, *arguments]
        environment = {"PATH": os.environ["PATH"], "HOLLOWMERE_DIR": str(self.folder)}
        with open(self.folder / "heard" / log if log else os.devnull, "wb") as out:
            self.children.append(subprocess.Popen(list(map(str, command)), stdout=out, env=environment, **options))
        return self.children[-1]

    def start_stages(self, edges: list[str]) -> None:
        for edge in edges * hall.LANES:
            self.start("stage", edge, "hash")

    def await_stages(self, edges: list[str]) -> None:
        def ready() -> set[str]:
            programs = (self.cli("status", allow=(0, 1, 2, 4, 5)) or {}).get("programs", [])
            return {each["node"] for each in programs if each["name"] == "hash" and each["processes"] == hall.LANES}
        wait_for(lambda: ready() >= set(edges), "the stages")

    def refusal(self, specs: list[Json]) -> Json | None:
        results = self.cli("plan", "-f", "-", given=specs, allow=(0, 1, 3))["results"]
        return next((result for result in results if result["change"] == "refused"), None)

    def least_deadline(self, specs_at: Callable[[int], list[Json]], low_us: int, step_us: int) -> int:
        """The least multiple of the step, from `low_us` up, at which all are admitted."""
        low = high = low_us // step_us
        while refusal := self.refusal(specs_at(high * step_us)):
            if high * step_us > 5_000_000:
                raise RuntimeError(refusal["message"])
            low, high = high + 1, 2 * high
        while low < high:
            middle = (low + high) // 2
            low, high = (middle + 1, high) if self.refusal(specs_at(middle * step_us)) else (low, middle)
        return high * step_us

    def run(self, specs: list[Json], wait: bool = True) -> None:
        for spec in specs:
            self.ends[spec["id"]] = [self.start("source", spec["source"], spec["id"]),
                                     self.start("sink", spec["sink"], spec["id"], log=spec["id"])]
        self.cli("apply", "-f", "-", *(["--timeout", "60s"] if wait else ["--no-wait"]), given=specs)

    def retire(self, specs: list[Json]) -> None:
        """Their sinks' logs are whole afterwards."""
        time.sleep(0.3 + max(spec["deadline_us"] for spec in specs) / 1e6)
        self.cli("retire", *(spec["id"] for spec in specs))
        self.end([child for spec in specs for child in self.ends.pop(spec["id"])])

    def heard(self, name: str, window: Window) -> Heard:
        """Periods are counted from the clock, so one that the sink never heard of is a miss too."""
        rows = [line.split() for line in (self.folder / "heard" / name).read_text().splitlines()]
        intact = [row for row in rows if row[3] == "ok"]
        periods = (window.end_us - window.begin_us) // hall.PERIOD_US
        if not intact:
            return Heard(periods, [], Counter(row[3] for row in rows), 0, periods)
        instance, heard_us, latency_us = map(int, min(intact, key=lambda row: abs(int(row[1]) - window.begin_us))[:3])
        first = (window.begin_us + instance - (heard_us - latency_us)) // hall.PERIOD_US
        latencies, causes, good, disordered, last = [], Counter[str](), [first - 1], 0, first - 1
        for row in rows:
            cycle = int(row[0]) // hall.PERIOD_US
            if not first <= cycle < first + periods:
                continue
            if cycle <= last:
                disordered += 1
                continue
            last = cycle
            if row[3] == "ok":
                latencies.append(int(row[2]))
                good.append(cycle)
            else:
                causes[row[3]] += 1
        causes += Counter(unheard=periods - len(latencies) - causes.total())
        gap = max(after - before - 1 for before, after in zip(good, [*good[1:], first + periods]))
        return Heard(periods, latencies, causes, disordered, gap)


def report(title: str, heard: list[Heard], deadline_us: int) -> bool:
    """Prints a row, and says whether every chain was right, and on time in 99.9% of its periods."""
    causes = sum((each.causes for each in heard), Counter[str]())
    shares = [each.on_time(deadline_us) for each in heard]
    disordered = sum(each.disordered for each in heard)
    held = min(shares) >= 0.999 and not disordered and not causes["corrupt"]
    print(f"{title}: {'HELD' if held else 'MISSED'} at {deadline_us} us\n"
          f"    {len(heard)} x {heard[0].periods} periods; on time: worst chain {min(shares):.3%}, all "
          f"{sum(shares) / len(shares):.3%}; corrupt {causes['corrupt']}, twice or out of order {disordered}\n"
          f"    latency {spread([us for each in heard for us in each.latencies_us])}; no result: {dict(causes)}",
          flush=True)
    return held
