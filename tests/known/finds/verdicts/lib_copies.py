"""A model with copies on edge-1 and edge-2 (and perhaps edge-3). `odd` runs on edge-1, and `other`, of priority 9, on
edge-2."""
import subprocess
import sys
import time

from lib import brief, line, need, now, within

STAGE = """
import hollowmere, os, sys
for turn in hollowmere.stage(sys.argv[1], "v1"):
    if turn.params.get("typo") or (turn.chain == "odd" and os.path.exists(sys.argv[2])):
        os._exit(1)
    turn.send(turn.input)
"""
ODD = line("odd", bytes=1000, wcet_us=5000, priority=1)


def begin(c, edges=2):
    copies = {}

    def model(edge):
        c.children.append(subprocess.Popen([sys.executable, "-B", "-c", STAGE, edge, c.tmp + "/odd"], env=c.env))
        copies[edge] = c.children[-1]
        need(within(10, lambda: c.call("GET", "/v1/nodes/" + edge)[1]["programs"]), "the model does not attach")

    camera, plc = c.ends("odd")[0], c.ends("other", 2)[1]
    model("edge-1"), c.run(ODD), model("edge-2")
    c.run(line("other", n=2, bytes=1000, wcet_us=5000, priority=9, on=["edge-2"]))
    if edges > 2:
        model("edge-3")
    c.watch()
    time.sleep(1)
    return camera, plc, copies


def verdict(c, plc, copies):
    began = time.monotonic()
    time.sleep(5)
    since = now()
    time.sleep(1)
    need(copies["edge-1"].poll() is not None, "the first copy lives")
    if "-v" in sys.argv:
        print(*(x[:220] for x in c.story("odd", began)), sep="\n")
    dead = copies["edge-2"].poll() is not None
    return (
        dead,
        (
            f"the last copy {'has died' if dead else 'lives'}; {brief(c.get('other'))}, with {plc.good(since)} results"
            f" in 1 s; {brief(c.get('odd'))}"
        ),
    )
