"""A source, a stage or a sink whose bytes follow from the instance, so that the sink can check every one.

    checked_program.py DIRECTORY source|stage|sink NODE NAME

A stage sends the first half of its input back to front. The sink prints a JSON line for each period.
"""
import json
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "sdk"))
import hollowmere  # noqa: E402

FRAME_BYTES = 150_000
LOOP_BYTES = 200  # of the chain that is named "loop"


def frame(instance, most=FRAME_BYTES):
    """Its length varies too."""
    chance = random.Random(instance)
    return chance.randbytes(chance.randrange(most // 2, most + 1))


def worked(data):
    return bytes(data)[:len(data) // 2][::-1]


def main(directory, role, node, name):
    most = LOOP_BYTES if name == "loop" else FRAME_BYTES
    for item in getattr(hollowmere, role)(node, name, directory):
        if role == "sink":
            intact = item.cause is not None or bytes(item.payload) == worked(frame(item.instance, most))
            print(json.dumps({"instance": item.instance, "cause": item.cause, "intact": intact, "skipped": item.skipped,
                              "late_us": hollowmere.now_us() - item.deadline_us, "deadline_us": item.deadline_us}),
                  flush=True)
        else:
            item.send(frame(item.instance, most) if role == "source" else worked(item.input))


if __name__ == "__main__":
    main(*sys.argv[1:])
