"""The OPC UA sink's agent is down, so it writes `lost`. Then the PLC's server restarts with its counter at 0. open62541
connects again by itself, and the only sink takes the changed counter for another copy's work. It neither exits nor
writes `lost` again, and the PLC holds cause 0. The control does not restart the server."""
import json
import os
import signal
import sys
import time

import lib


SOURCE = """
import hollowmere
for turn in hollowmere.source("cam", "c"):
    turn.send(bytes(8))
"""


def scene(bench):
    plc = bench.plc()
    bench.up(lib.plant())
    bench.spawn("source", sys.executable, "-c", SOURCE)
    sink = bench.opcua_sink()
    bench.apply(lib.chain(8))
    lib.wait(lambda: sum(r["cause"] == 0 for r in bench.records("plc")) > 5, "results")
    os.kill(json.loads((bench.dir / "cluster/cluster.json").read_text())["agents"][0]["pid"], signal.SIGKILL)
    time.sleep(1)
    if not lib.CONTROL:
        count = len(bench.records("plc"))
        lib.wait(lambda: len(bench.records("plc")) > count, "a write")
        plc.kill()
        plc.wait()
        bench.spawn("plc", bench.dir / "plc.bin")
    time.sleep(3)
    before = len(bench.records("plc"))
    time.sleep(5)
    writes = len(bench.records("plc")) - before
    return (
        writes == 0 and sink.poll() is None,
        f"in 5 s of silence the sink wrote {writes} times; its exit code is {sink.poll()}",
    )


lib.main(scene)
