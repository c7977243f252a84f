"""The record of a run: one JSON object a line, each with a `kind`. Times are Unix seconds.

begin    plant, controllers (how many), ledger (as it was at the start), steady (ids that no fault may disturb)
call     op, to, method, path, key, if_match, body, start, end, code, reply
         Attempts at one operation share `op`. `code` is null without an answer, and 0 if nothing was sent.
watch    stream, to, after, code
event    stream, at, line
fault    how, controllers, nodes, links, start, end: it was in force at least from start to end
trouble  message: the cluster did not come back, or a process died by itself
end      at: the clients have stopped, and the calls that follow see the cluster at rest
"""
import gc
import json
import threading
import time

_UNIX_OFFSET = time.time() - time.monotonic()


def now():
    """Never steps, yet compares with the times of faults that another program noted."""
    return time.monotonic() + _UNIX_OFFSET


class Record:
    def __init__(self, path):
        self._file = open(path, "w", encoding="utf-8")
        self._lock = threading.Lock()

    def add(self, kind, **fields):
        line = json.dumps({"kind": kind, **fields}, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._file.close()


def load(*paths):
    gc.disable()  # Its passes over millions of new objects, none of them garbage, took most of a check's time.
    entries = []
    for path in paths:
        with open(path, encoding="utf-8") as lines:
            entries.extend(map(json.loads, lines))
    gc.freeze()
    gc.enable()
    return entries
