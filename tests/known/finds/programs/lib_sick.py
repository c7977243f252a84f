"""A cell in which one camera's frames do something to a model that three other chains of higher priority use too."""
import subprocess
import sys

from lib import line, need, within

STAGE = """
import hollowmere, os, sys, time
for turn in hollowmere.stage(sys.argv[1], "v1"):
    if turn.chain == "odd" and os.path.exists(sys.argv[2]):
        os._exit(1) if sys.argv[3] == "crash" else time.sleep(float(sys.argv[3]))
    turn.send(turn.input)
"""
OTHERS = ["line-1", "line-2", "line-3"]


def begin(c, edges, harm, others_on):
    """The odd chain runs on edge-1, and the others on that node. `harm` is "crash", or seconds. Returns the others'
    PLCs."""

    def model(edge):
        c.children.append(
            subprocess.Popen([sys.executable, "-B", "-c", STAGE, edge, c.tmp + "/odd", str(harm)], env=c.env)
        )
        need(within(10, lambda: c.call("GET", "/v1/nodes/" + edge)[1]["programs"]), "the model does not attach")

    plcs = {name: c.ends(name)[1] for name in ["odd"] + OTHERS}
    model("edge-1")
    c.run(line("odd", bytes=1000, wcet_us=5000, priority=1))
    if others_on != "edge-1":
        model(others_on)
    for name in OTHERS:
        c.run(line(name, bytes=1000, wcet_us=5000, priority=9, on=None if others_on == "edge-1" else [others_on]))
    for edge in (f"edge-{n + 1}" for n in range(edges)):
        if edge not in ("edge-1", others_on):
            model(edge)
    need(within(10, lambda: all(plc.good() > 5 for plc in plcs.values())), "no results")
    open(c.tmp + "/odd", "w").close()
    return [plcs[name] for name in OTHERS]


def missed(plcs, since):
    words = [r for plc in plcs for r in plc.records(since)]
    return sum(r["cause"] == "overran" for r in words), len(words)
