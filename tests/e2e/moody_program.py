"""A source, a stage or a sink that behaves as the file FOLDER/NODE says, while that exists.

    moody_program.py FOLDER source|stage|sink NODE NAME

A stage gives up on frames that begin with "bad", and one named "broken" on all.
It crashes on "kills" and hangs on "jams", as its frame or among its params.
The sink prints a JSON line for each period.
"""
import json
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "sdk"))
import hollowmere  # noqa: E402

folder, role, node, name = sys.argv[1:]


def mood():
    try:
        return Path(folder, node).read_text()
    except FileNotFoundError:
        return ""


for item in getattr(hollowmere, role)(node, name, Path(folder, "cluster")):
    while mood() == "hangs" or (role == "stage" and (item.input == b"jams" or item.params.get("jams"))):
        time.sleep(0.05)
    if role == "sink":
        print(json.dumps({"instance": item.instance, "cause": item.cause, "program": item.program, "node": item.node}),
              flush=True)
    elif mood() in ("fails", f"fails {item.chain}") or name == "broken" or bytes(item.input).startswith(b"bad"):
        item.fail()
    elif mood() == "crashes" or item.input == b"kills" or (role == "stage" and item.params.get("kills")):
        sys.exit(1)
    elif mood() == "is killed":
        os.kill(os.getpid(), signal.SIGTERM)
    elif mood() == "quits":
        item.fail()
        sys.exit(1)
    elif mood() in (f"kills {item.chain}", f"jams {item.chain}"):
        item.send(mood().partition(" ")[0].encode())
    elif mood() == "skips":
        item.skip()
    else:
        time.sleep(0.4 if mood() == "overruns" else 0)
        item.send(b"bad" if mood() == "spoils" else b"good")
