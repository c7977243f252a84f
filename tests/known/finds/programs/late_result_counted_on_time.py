"""A sink and its agent stand still for a moment while a result waits in the sink's socket. The sink takes that result
after its deadline and hears `late`, but it is counted as on time, and `explain --misses` does not list it. In the
control only the sink stands still."""
import time

from lib import CONTROL, Cluster, cell, line, main, need, now, within


def test():
    with Cluster(cell(1, cycle=200000), "--agents", "1") as c:
        c.models(["v1"], ["edge-1"])
        c.start("source", "cam-1", "strip")
        plc = c.start("sink", "plc-1", "strip", work=0.05)
        c.run(line("strip"))
        need(within(10, lambda: plc.good() > 5), plc.heard())

        def until(t):
            return time.sleep(max(0, t - now()) / 1e6)

        for _ in range(3):
            last = [r for r in plc.records() if not r["cause"]][-1]
            deadline = last["deadline"] + 400000
            until(last["t"] + 200000 + 120000)
            plc.pause()
            until(deadline - 15000)
            if not CONTROL:
                c.agents[0].pause()
            until(deadline + 10000)
            plc.resume()
            until(deadline + 25000)
            c.agents[0].resume()
            time.sleep(1.5)
        listed = {
            m["instance"] + k * 200000
            for m in c.call("GET", "/v1/chains/strip/misses")[1]["misses"]
            for k in range(m["cycles"])
        }
        late = need(
            [r["i"] for r in plc.records() if r["cause"] == "late" and r["t"] < now() - 1000000], "no result was late"
        )
        return (
            any(i not in listed for i in late),
            (
                f"the PLC heard `late` {len(late)} times, and {sum(i in listed for i in late)} of those are among the"
                f" misses; the counts say {c.counts('strip')}"
            ),
        )


main(test)
