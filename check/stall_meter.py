"""Records when this machine was late, so that the judge can tell what a stalled host explains."""
import os
import sys
import time
from pathlib import Path
from typing import Callable

from tape import Tape, background


def watch_core(tape: Tape, core: int) -> None:
    os.sched_setaffinity(0, {core})
    while True:
        before = time.monotonic()
        time.sleep(0.005)
        if (late := time.monotonic() - before - 0.005) > 0.008:
            tape.write("stall", of="core", seconds=late)


def watch_threads(tape: Tape, name: str, of: str, pid: Callable[[], int]) -> None:
    """The kernel counts how long each thread has waited for a core, which shows stalls that hit one process alone."""
    waited: dict[Path, float] = {}
    behind = 0.0
    while True:
        time.sleep(0.05)
        try:
            now = {file: int(file.read_text().split()[1]) / 1e9
                   for file in Path(f"/proc/{pid()}/task").glob("*/schedstat")}
        except (OSError, IndexError):
            continue
        late = max((now[file] - waited[file] for file in now.keys() & waited.keys()), default=0)
        if late > 0.012:
            tape.write("stall", of=of, seconds=behind + late, process=name)
        behind = behind + late if late > 0.03 else 0  # a thread that waits most of the time falls ever further behind
        waited = now


def watch_disk(tape: Tape, path: Path) -> None:
    file = os.open(path, os.O_CREAT | os.O_WRONLY)
    while True:
        before = time.monotonic()
        os.pwrite(file, bytes(512), 0)
        os.fdatasync(file)
        if (late := time.monotonic() - before) > 0.05:
            tape.write("stall", of="disk", seconds=late)
        time.sleep(0.1)


if __name__ == "__main__":
    folder, name = Path(sys.argv[1]), sys.argv[2]
    stalls = Tape(folder, f"stalls-{name}")
    for each in sorted(os.sched_getaffinity(0))[:8]:
        background(watch_core, stalls, each)
    watch_disk(stalls, folder / f"synced-{name}")
