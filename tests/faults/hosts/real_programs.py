"""An attached source, stage or sink that records its turns. SIGUSR1 makes a stage fail or recover, and SIGUSR2 slow.

A payload is a header and bytes that follow from it. So each program can tell whether it got exactly what the one before
it sent, for this chain and this instance.
"""
import hashlib
import os
import signal
import struct
import sys
import time
from functools import partial
from pathlib import Path

import hollowmere
from checker.record import Record, now
from works import is_doomed

HEADER = struct.Struct("=qII")  # instance, version, maker
SLOW_S = 0.07


def payload(chain, instance, version, maker, length):
    header = HEADER.pack(instance, version, maker)
    return header + hashlib.shake_128(chain.encode() + header).digest(length - HEADER.size)


def opened(data, item):
    """Its version and its maker, if it is whole."""
    if len(data) < HEADER.size:
        return None
    _, version, maker = HEADER.unpack_from(data)
    is_whole = data == payload(item.chain, item.instance, version, maker, len(data)) and (maker or len(data) == version)
    return (version, maker) if is_whole else None


def run_source(note, program):
    for turn in program:
        version = len(turn.output)
        # Written first, so that a sink never has a frame of which the record knows nothing.
        note("turn", chain=turn.chain, instance=turn.instance, stage=0, version=version, inputs=[],
             is_good=hollowmere.now_us() <= turn.finish_by_us)
        turn.send(payload(turn.chain, turn.instance, version, 0, version))


def run_stage(note, program):
    ills = set()
    for number in (signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(number, lambda number, _: ills.symmetric_difference_update({number}))
    for batch in program.batches():
        if signal.SIGUSR2 in ills:
            time.sleep(SLOW_S)
        for turn in batch:
            inputs = [opened(bytes(data), turn) for data in turn.inputs.values() or [turn.input]]
            version = inputs[0] and inputs[0][0]
            is_in_time = hollowmere.now_us() <= turn.finish_by_us
            if does_well := all(inputs) and signal.SIGUSR1 not in ills and not is_doomed(version):
                turn.send(payload(turn.chain, turn.instance, version, turn.stage, len(turn.output)))
            else:
                turn.fail()
            note("turn", chain=turn.chain, instance=turn.instance, stage=turn.stage, version=version, inputs=inputs,
                 is_good=does_well and is_in_time)


def run_sink(note, program):
    for result in program:
        note("result", chain=result.chain, instance=result.instance, cause=result.cause, skipped=result.skipped,
             late_us=hollowmere.now_us() - result.deadline_us, age_us=hollowmere.now_us() - result.release_us,
             content=opened(bytes(result.payload), result), programs=[name for name, _ in result.made_by],
             nodes=[node for _, node in result.made_by])


def main(folder, role, node, name):
    add = partial(Record(Path(folder, "record", f"{role}-{node}-{name}-{os.getpid()}.jsonl")).add,
                  role=role, node=node, name=name, pid=os.getpid())
    run = {"source": run_source, "stage": run_stage, "sink": run_sink}[role]
    run(lambda kind, **fields: add(kind, at=now(), **fields), getattr(hollowmere, role)(node, name, folder))


if __name__ == "__main__":
    main(*sys.argv[1:])
