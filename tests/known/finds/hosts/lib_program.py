"""One camera, model or PLC, which prints all that it sees: lib_program.py ROLE NODE NAME MOOD_FILE"""
import gc
import hollowmere
import json
import os
import random
import struct
import sys
import time
import zlib


now = hollowmere.now_us


def pack(head, size):
    """A head that says what it is, some filling, and a checksum."""
    text = json.dumps(head, separators=(",", ":")).encode()
    fill = max(0, size - len(text) - 8)
    body = struct.pack("<I", len(text)) + text + (text * (fill // len(text) + 1))[:fill]
    return body + struct.pack("<I", zlib.crc32(body))


def unpack(view):
    if len(view) < 8 or zlib.crc32(view[:-4]) != struct.unpack("<I", view[-4:])[0]:
        return {"torn": len(view)}
    end = 4 + struct.unpack("<I", view[:4])[0]
    return json.loads(bytes(view[4:end]))


role, node, name, mood_file = sys.argv[1:5]
gc.freeze()
attached, parent = getattr(hollowmere, role)(node, name), os.getppid()
while os.getppid() == parent:
    items = [one for one in [attached.next(1)] if one] if role == "sink" else attached.next_batch(1)
    taken = now()
    with open(mood_file) as text:
        mood = json.load(text)
    for item in items:
        record = {
            "t": taken,
            "chain": item.chain,
            "i": item.instance,
            "release": item.release_us,
            "period": item.period_us,
        }
        if role == "sink":
            record.update(
                deadline=item.deadline_us,
                cause=item.cause,
                stage=item.stage,
                skipped=item.skipped,
                hop=item.hop,
                reset=item.state_reset,
                made_by=item.made_by,
                taken=item.taken_us,
                head=None if item.cause else unpack(item.payload),
            )
        else:
            params = item.params
            head = {
                "c": item.chain,
                "i": item.instance,
                "n": node,
                "s": item.stage,
                "room": len(item.output),
                "v": params.get("v"),
            }
            if role == "stage":
                head.update(p=name, inputs={key: unpack(view) for key, view in item.inputs.items()})
                if item.missing:
                    head["missing"] = item.missing
                if name.startswith("track"):  # its state names the turn that left it, and counts the turns
                    mine = [
                        item.instance,
                        node,
                        (json.loads(item.state)[2] if item.state else 0) + 1,
                        item.chain,
                        name,
                        ",".join(item.inputs),
                    ]
                    head["state"] = {
                        "was": json.loads(item.state) if item.state else None,
                        "is": mine,
                        "missed": item.missed,
                        "reset": item.state_reset,
                    }
                    item.keep(json.dumps(mine).encode() + b" " * 500 * (mood.get("grow", -1) == head["v"]))
            else:
                head["taken"] = taken
            if role == "stage" and params.get("crash"):
                os._exit(1)
            if mood.get("work"):
                time.sleep(mood["work"])
            is_bad = role == "stage" and (name.startswith("bad") or params.get("bad") == item.stage)
            did = (
                "skip"
                if random.random() < mood.get("skip", 0)
                else "fail" if random.random() < mood.get("fail", 0) or is_bad else "send"
            )
            size = random.randint(0, len(item.output)) if mood.get("vary") else len(item.output)
            item.send(pack(head, size), head.get("taken")) if did == "send" else getattr(item, did)()
            record.update(
                did=did,
                end=now(),
                finish_by=item.finish_by_us,
                v=head["v"],
                s=item.stage,
                room=head["room"],
                of=len(items),
            )
        os.write(1, json.dumps(record).encode() + b"\n")
        if role == "sink" and mood.get("work"):
            time.sleep(mood["work"])
