"""players.py ROLE NODE THREADS NAME:BYTES...  is players.c through the Python SDK, on one thread."""
import collections
import os
import struct
import sys
import threading
import zlib

import hollowmere

ANSWER = struct.Struct("=qQQ")  # the instance, the length, and whether the frame was intact
BLOCK_BYTES = 1 << 18
role, node, _, *names = sys.argv[1:]
sizes = {getattr(hollowmere, role)(node, name): int(size) for name, size in (one.split(":") for one in names)}
notes: list[int] = []  # a release, a verdict and a latency in turn; tuples would cost the garbage collector's pauses
verdicts: dict[str, int] = collections.defaultdict(lambda: len(verdicts))


def block_of(turn: hollowmere.Turn, size: int) -> bytes:
    """A frame repeats it. Making a large one whole would take several times as long as writing or reading it."""
    word = (turn.instance ^ zlib.crc32(turn.chain.encode())).to_bytes(8, "little")
    return (word * (size // 8 + 1))[:size] if size <= BLOCK_BYTES else word * (BLOCK_BYTES // 8)


def send_frame(turn: hollowmere.Turn, size: int) -> None:
    block = block_of(turn, size)
    if size <= BLOCK_BYTES:
        return turn.send(block)
    output = turn.output
    for at in range(0, size, BLOCK_BYTES):
        output[at:min(at + BLOCK_BYTES, size)] = block[:size - at]
    turn.done(size)


def check_frame(turn: hollowmere.Turn) -> None:
    frame = turn.input
    size = len(frame)
    begins_with = block_of(turn, size).startswith  # it compares a view without a copy
    is_intact = begins_with(frame) if size <= BLOCK_BYTES else all(
        begins_with(frame[at:at + BLOCK_BYTES]) for at in range(0, size, BLOCK_BYTES))
    turn.send(ANSWER.pack(turn.instance, size, is_intact))


def verdict_on(result: hollowmere.Result, size: int, last: int, now_us: int) -> str:
    if result.instance <= last:
        return "corrupt"
    if result.cause:
        return "source_overran" if result.cause == "overran" and result.stage == 0 else result.cause
    if result.payload != ANSWER.pack(result.instance, size, True):
        return "corrupt"
    return "late_at_sink" if now_us > result.deadline_us else "ok"


def report() -> None:
    for line in sys.stdin:
        from_us, to_us = map(int, line.split())
        words = list(verdicts)
        chosen = [one for one in zip(*[iter(notes[:])] * 3) if from_us <= one[0] < to_us]
        counts = collections.Counter(words[verdict] for _, verdict, _ in chosen)
        longest_us = max((us for _, verdict, us in chosen if words[verdict] == "ok"), default=0)
        print(*(f"{word} {count}" for word, count in counts.items()), "longest_us", longest_us, flush=True)
    os._exit(0)


def play() -> None:
    lasts = dict.fromkeys(sizes, 0)
    for program, item in hollowmere.Group(sizes):
        if role == "source":
            send_frame(item, sizes[program])
        elif role == "stage":
            check_frame(item)
        else:
            now_us = hollowmere.now_us()
            verdict = verdict_on(item, sizes[program], lasts[program], now_us)
            notes.extend((item.release_us, verdicts[verdict], now_us - item.release_us))
            lasts[program] = item.instance


threading.Thread(target=report).start()
if role != "source" and os.geteuid() == 0 and "ORDINARY" not in os.environ:
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(10))  # in a plant, each would have a core of its own
play()
