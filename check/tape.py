"""The record: one JSON line for each thing seen, stamped with the wall clock of the machine that saw it."""
import json
import threading
import time
from pathlib import Path
from typing import Any, Callable

Json = dict[str, Any]


class Tape:
    def __init__(self, folder: Path, name: str):
        (folder / "record").mkdir(exist_ok=True)
        self._file = open(folder / "record" / f"{name}.jsonl", "a")
        self._lock = threading.Lock()

    def write(self, what: str, **fields: Any) -> None:
        line = json.dumps({"what": what, "t": time.time(), **fields}, separators=(",", ":"))
        with self._lock:
            print(line, file=self._file, flush=True)


def read_tapes(folder: Path) -> list[Json]:
    """Every line of every tape, by time. A writer that was killed may have left half a line."""
    lines = [json.loads(line) for file in (folder / "record").glob("*.jsonl") for line in open(file)
             if line.endswith("\n")]
    return sorted(lines, key=lambda line: float(line["t"]))


def read_setup(folder: Path) -> Json:
    setup: Json = json.loads((folder / "setup.json").read_text())
    return setup


def sleep_until(when: float) -> None:
    time.sleep(max(0.0, when - time.time()))


def background(job: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=job, args=arguments, daemon=True)
    thread.start()
    return thread
