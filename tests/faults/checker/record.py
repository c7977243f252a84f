"""The record of a run: one JSON object a line, each with a `kind`. Times are Unix seconds.

begin     plant, controllers (how many), ledger (as it was at the start), steady (ids that no fault may disturb)
call      op, to, method, path, key, if_match, body, start, end, code, reply
          Attempts at one operation share `op`. `code` is null without an answer, and 0 if nothing was sent.
watch     stream, to, after, code
event     stream, at, line
audit     revision, faults: what `hollowmere verify` found in the ledger of that revision
token     revoked (at which revision), streamed (a later one that it was sent, or null), codes (of its later calls)
fault     how, controllers, nodes, links, start, end: it was in force at least from start to end, and perhaps from
          `begun` on. faults.py has the kinds, and the further fields of some.
stall     of (agent, program, controller, recorder or disk), nodes, seconds, at: it had stood still for so long by then
trouble   message: the cluster did not come back, or a process died by itself
end       at: the clients have stopped, and the calls that follow see the cluster at rest

Attached programs write the rest. Each entry has their `role`, `node`, `name` and `pid`, and its time `at`.

turn      chain, instance, stage, version, inputs: `inputs` has the version and the maker of each, or null for
          one that is not what was sent. A maker is a stage's number, or 0 for a source.
result    chain, instance, cause, skipped, content (as an input), programs and their nodes, age_us, late_us
push      chain, tag, taken_us, host, is_taken: null before the call, and then its answer, if an agent gave one
part      chain, tag, host, cause, skipped, may_have_skipped, late_us, content (the tag in its payload): a sink's word

A record may be split over several files, in any way.
"""
import gc
import json
import threading
import time

_UNIX_OFFSET = time.time() - time.monotonic()


def now():
    """Never steps, yet compares with the times of faults that another program noted."""
    return time.monotonic() + _UNIX_OFFSET


def sleep_until(when):
    time.sleep(max(0, when - now()))


class Record:
    def __init__(self, path):
        self._file = open(path, "a", encoding="utf-8", buffering=1)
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
    """A writer that was killed may have left half a line."""
    gc.disable()  # Its passes over millions of new objects, none of them garbage, took most of a check's time.
    entries = []
    for path in paths:
        with open(path, encoding="utf-8") as lines:
            entries.extend(json.loads(line) for line in lines if line.endswith("\n"))
    gc.freeze()
    gc.enable()
    return entries
