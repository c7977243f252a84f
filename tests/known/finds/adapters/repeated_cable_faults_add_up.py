"""The PLC's cable is out for 0.18 s after every 12 results. Period 100 ms, deadline 600 ms, requests of 15 ms, one
host. Each fault costs a new connection, and the sink has not made that up when the next comes. The control has no
fault."""
import time

import lib


def scene(bench):
    bench.plc(REQUEST_US="15000")
    bench.up(lib.plant())
    bench.numbered_source()
    sink = bench.opcua_sink()
    bench.apply(lib.chain(4, 600_000))
    bench.await_good(10)
    first = len(bench.counts())
    for number in range(15):
        time.sleep(number * 0.037 % 0.1)
        time.sleep(0.18) if lib.CONTROL else bench.drop(0.18, "127.0.0.2")
        wanted = len(bench.counts()) + 12
        lib.wait(lambda: sink.poll() is not None or len(bench.counts()) >= wanted, "counts")
        if sink.poll() is not None:
            return True, f"the sink exited at fault {number + 1}: {bench.lines('opcua')[-1]}"
    told = bench.counts()[first:]
    still = [ms for a, b in zip(told, told[1:]) if (ms := (b["at_us"] - a["at_us"]) // 1000) > 200]
    frames = [r["frame"] for r in told if r["cause"] == 0]
    missed = frames[-1] - frames[0] + 1 - len(set(frames))
    return missed > 0, f"the counter stood still for {still} ms, and the PLC missed {missed} verdicts"


lib.main(scene)
