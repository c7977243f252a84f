"""A Python stage guards each turn with a timer whose handler raises, and calls fail() when it does. Sooner or later the
timer fires inside send(). The SDK then never answers that turn, so the stage gets no frame again though it keeps
asking, and its chain is revoked. In the control the timer is stopped before send()."""
import subprocess
import sys

from lib import CONTROL, Cluster, brief, cell, line, main, need, within

STAGE = """
import hollowmere, random, signal, sys, traceback
def ring(*_):
    raise TimeoutError
signal.signal(signal.SIGALRM, ring)
for turn in hollowmere.stage("edge-1", "v1"):
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.001)
        end = hollowmere.now_us() + random.randint(940, 1000)
        while hollowmere.now_us() < end:
            pass
        if sys.argv[1] == "True":
            signal.setitimer(signal.ITIMER_REAL, 0)
        turn.send(turn.input)
        signal.setitimer(signal.ITIMER_REAL, 0)
    except TimeoutError as error:
        turn.fail()
        with open(sys.argv[2], "w") as out:
            out.write(" ".join(f"{at.f_code.co_name}:{line}" for at, line in traceback.walk_tb(error.__traceback__)))
"""


def test():
    with Cluster(cell(1, cycle=10000)) as c:
        stage = subprocess.Popen([sys.executable, "-B", "-c", STAGE, str(CONTROL), c.file("")], env=c.env)
        c.children.append(stage)
        need(within(10, lambda: c.call("GET", "/v1/nodes/edge-1")[1]["programs"]), "the model does not attach")
        camera, plc = c.ends("strip")
        c.run(line("strip", bytes=1000, wcet_us=3000))
        within(20 if CONTROL else 90, lambda: c.get("strip")["state"] == "revoked")
        need(stage.poll() is None, "the model has ended")
        return (
            c.get("strip")["state"] == "revoked",
            (
                f"{brief(c.get('strip'))}; the PLC heard {plc.heard()}; the last timer fired in"
                f" {open(stage.args[-1]).read()}"
            ),
        )


main(test)
