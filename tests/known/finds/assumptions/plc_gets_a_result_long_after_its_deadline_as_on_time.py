"""The PLC's server stalls for 1.5 s while the OPC UA sink reads the counter. The sink then writes the result that it
holds with cause 0, over a second after its deadline of 0.3 s, though it can see that this has passed.
The control has no stall."""
import signal
import sys
import time

import lib


SOURCE = """
import hollowmere, struct
for turn in hollowmere.source("cam", "c"):
    turn.send(struct.pack("<ii", turn.release_us // 1000 % 2**31, 1))
"""


def scene(bench):
    plc = bench.plc()
    bench.up(lib.plant())
    bench.spawn("source", sys.executable, "-c", SOURCE)
    bench.opcua_sink()
    bench.apply(lib.chain(8, 300_000))
    lib.wait(lambda: sum(r["cause"] == 0 for r in bench.records("plc")) > 5, "results")
    for _ in range(3):
        if not lib.CONTROL:
            plc.send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        plc.send_signal(signal.SIGCONT)
        time.sleep(2)
    ages = [(r["at_ms"] - r["frame"]) % 2**31 for r in bench.records("plc") if r["cause"] == 0]
    late = [age for age in ages if age > 1000]
    return bool(late), f"of {len(ages)} writes with cause 0, {len(late)} came over 1 s after their release: {late} ms"


lib.main(scene)
