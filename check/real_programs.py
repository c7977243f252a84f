"""An attached source, stage or sink that records its turns.

A payload is a header and bytes that follow from it. So each program can tell whether it got exactly what the one before
it sent, for this chain and this instance.
"""
import hashlib
import struct
import sys
from pathlib import Path

import hollowmere
from tape import Tape

HEADER = struct.Struct("=qII")  # instance, the source's bytes, stages passed


def payload(chain: str, instance: int, source_bytes: int, stages: int, length: int) -> bytes:
    header = HEADER.pack(instance, source_bytes, stages)
    return header + hashlib.shake_128(chain.encode() + header).digest(length - HEADER.size)


def opened(data: bytes, chain: str, instance: int) -> tuple[int, int] | None:
    if len(data) < HEADER.size:
        return None
    _, source_bytes, stages = HEADER.unpack_from(data)
    whole = data == payload(chain, instance, source_bytes, stages, len(data)) and (stages or len(data) == source_bytes)
    return (source_bytes, stages) if whole else None


def main(folder: Path, part: str, node: str, name: str) -> None:
    tape = Tape(folder, f"{part}-{node}-{name}")
    tape.write("attached", part=part, name=name)
    if part == "sink":
        for result in hollowmere.sink(node, name, folder):
            late_us = hollowmere.now_us() - result.deadline_us
            tape.write("result", chain=name, instance=result.instance, cause=result.cause, stage=result.stage,
                       skipped=result.skipped, late_us=late_us, age_us=hollowmere.now_us() - result.release_us,
                       content=opened(bytes(result.payload), name, result.instance))
    for turn in (hollowmere.source if part == "source" else hollowmere.stage)(node, name, folder):
        got = (len(turn.output), -1) if part == "source" else opened(bytes(turn.input), turn.chain, turn.instance)
        if got:
            turn.send(payload(turn.chain, turn.instance, got[0], got[1] + 1, len(turn.output)))
        tape.write("turn", chain=turn.chain, instance=turn.instance, stage=turn.stage, node=node, content=got,
                   spare_us=turn.finish_by_us - hollowmere.now_us())


if __name__ == "__main__":
    main(Path(sys.argv[1]), *sys.argv[2:5])
