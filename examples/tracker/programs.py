#!/usr/bin/python3
"""The four programs of an inspection line.

usage: programs.py camera | detector NODE | tracker NODE | plc
"""
# mypy: disable-error-code="import"
import json
import struct
import sys

import hollowmere
import steel

ENCODER = struct.Struct("<q")  # starts each picture


def camera() -> None:
    for turn in hollowmere.source("camera", "strip"):
        encoder = turn.instance // turn.period_us
        picture = b"".join(map(steel.row, steel.in_view(encoder)))
        turn.send(ENCODER.pack(encoder) + picture, taken_us=hollowmere.now_us())


def detector(node: str) -> None:
    """Needs no state. Its threshold comes with each frame."""
    for turn in hollowmere.stage(node, "detector"):
        (encoder,), picture = ENCODER.unpack_from(turn.input), turn.input[ENCODER.size:]
        threshold = turn.params["threshold"]
        rows = [encoder + index // steel.LANES for index, dark in enumerate(picture) if dark / 255 > threshold]
        turn.send(json.dumps({"encoder": encoder, "threshold": threshold, "rows": rows}).encode())


def tracker(node: str) -> None:
    """Rejects a defect the first time that it sees it. All that it remembers is in the turn's state."""
    for turn in hollowmere.stage(node, "tracker"):
        state = json.loads(turn.state) if turn.state else {"rejected": [], "total": 0}
        seen = json.loads(bytes(turn.input))
        new = [row for row in seen["rows"] if row not in state["rejected"]]
        still_in_view = [row for row in state["rejected"] + new if row >= seen["encoder"]]
        total = state["total"] + len(new)
        turn.keep(json.dumps({"rejected": still_in_view, "total": total}).encode())
        turn.send(json.dumps({"reject": new, "total": total, "threshold": seen["threshold"]}).encode())


def plc() -> None:
    """Prints a line for each period. A real one would open the gate, and divert the steel that was not inspected."""
    for result in hollowmere.sink("plc", "strip"):
        heard = {"encoder": result.instance // result.period_us, "cause": result.cause}
        if not result.cause:
            heard.update(json.loads(bytes(result.payload)), state_reset=result.state_reset)
            if result.taken_us is not None:
                heard["age_us"] = hollowmere.now_us() - result.taken_us
        print(json.dumps(heard), flush=True)


if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1] not in ("camera", "detector", "tracker", "plc"):
        sys.exit(__doc__)
    globals()[sys.argv[1]](*sys.argv[2:])
