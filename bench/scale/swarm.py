"""Starts swarm.cpp, gives its agents orders and reads their state, through the rows of swarm_memory.h."""
from __future__ import annotations

import mmap
import subprocess
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from rig import Json, harness

OFF, RUN, PAUSED = range(3)
CELLS_IN_A_ROW = 8
ORDER, CONNECTIONS, TABLES, DIALS = range(4)
PID, ORDERS, POLLS, LATE_POLLS, WORST_LATENESS_US = range(5)


def spawn(log: Path, cores: str, *words: Any) -> subprocess.Popen[bytes]:
    """Linux shares full cores out by session, so each gets its own, as under `hollowmere up`."""
    with log.open("a") as out:
        return subprocess.Popen([*(["taskset", "-c", cores] if cores else []), *map(str, words)],
                                stdout=out, stderr=out, start_new_session=True)


class Swarm:
    def __init__(self, folder: Path, agents: dict[Path, list[str]], controllers: str, *, kind: str, processes: int,
                 traffic: float, cores: str):
        """`agents` has each one's credentials and nodes. They are all off until they get an order."""
        self.size = len(agents)
        (folder / "agents").write_text("".join(f"{keys} {','.join(nodes)}\n" for keys, nodes in agents.items()))
        (folder / "state").write_bytes(bytes(8 * CELLS_IN_A_ROW * (self.size + processes)))
        with (folder / "state").open("r+b") as state:
            cells = memoryview(mmap.mmap(state.fileno(), 0)).cast("q")
        self.agent_rows, self.process_rows = cells[:CELLS_IN_A_ROW * self.size], cells[CELLS_IN_A_ROW * self.size:]
        longest_run_s = 1800
        self.log, self.log_read = folder / "swarm.log", 0
        self.process = spawn(self.log, cores, Path(harness.BINARY).with_name("swarm"), kind,
                             folder / "agents", folder / "state", controllers, processes, traffic, longest_run_s)

    def pids(self) -> list[int]:
        """Each is 0 until that process has read its agents' credentials."""
        return self.process_rows[PID::CELLS_IN_A_ROW].tolist()

    def column(self, cell: int) -> list[int]:
        return self.agent_rows[cell::CELLS_IN_A_ROW].tolist()

    def order(self, agents: Iterable[int], order: int) -> None:
        for agent in agents:
            self.agent_rows[CELLS_IN_A_ROW * agent + ORDER] = order
        for row in range(0, len(self.process_rows), CELLS_IN_A_ROW):
            self.process_rows[row + ORDERS] += 1

    def take_failures(self) -> Json:
        """Why connections have failed since the last call."""
        lines = self.log.read_text().splitlines()
        first, self.log_read = self.log_read, len(lines)
        return dict(Counter(lines[first:]).most_common(5))

    def take_lateness(self) -> Json:
        """Of the agents' polls since the last call. If the rig is late, its figures say little about the product."""
        polls, late, worst_us = (self.process_rows[cell::CELLS_IN_A_ROW].tolist()
                                 for cell in (POLLS, LATE_POLLS, WORST_LATENESS_US))
        for row in range(0, len(self.process_rows), CELLS_IN_A_ROW):
            for cell in (POLLS, LATE_POLLS, WORST_LATENESS_US):
                self.process_rows[row + cell] = 0
        return {"over_10ms_percent": round(100 * sum(late) / max(sum(polls), 1), 2), "worst_ms": max(worst_us) // 1000}
