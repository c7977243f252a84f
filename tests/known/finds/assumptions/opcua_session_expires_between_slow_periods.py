"""The OPC UA sink asks for a session that ends after 10 s without a request, and makes none between results. With a
period of 12 s it exits at its second result, saying that it has lost a server which is well. The control's period is 8
s."""
import sys
import time

import lib


def scene(bench):
    bench.plc()
    bench.up(lib.plant(8_000_000 if lib.CONTROL else 12_000_000, slot_us=1000))
    bench.spawn(
        "source", sys.executable, "-c", "import hollowmere\nfor t in hollowmere.source('cam', 'c'): t.send(bytes(8))"
    )
    sink = bench.opcua_sink()
    bench.apply(lib.chain(8))
    end, results = time.monotonic() + 75, 0
    while time.monotonic() < end and sink.poll() is None and results < 3:
        results = sum(r["cause"] == 0 for r in bench.records("plc"))
        time.sleep(0.2)
    assert results, "no result has reached the PLC"
    return (
        sink.poll() == 1,
        f"after {results} results the sink's exit code is {sink.poll()}. {''.join(bench.lines('opcua')[-1:])}",
    )


lib.main(scene)
