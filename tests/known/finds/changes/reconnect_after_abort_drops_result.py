"""A PLC's agent loses the controllers for 1.5 s, and a change is made and cancelled meanwhile. The results go on. When
the agent is back, it tells the PLC `no_grant` for frames that are on their way, and drops their good results. Twelve
rounds are played. With --control each cancel comes before the agent is cut off."""
import random
import time

from lib import CONTROL, Cluster, iso, line, main, now, plant


def test():
    with Cluster(
        plant(["cam-1~sw-1", "cam-2~sw-1", "plc-2~sw-1", "edge-1~sw-1", "sw-1~sw-2", "plc-1~sw-2"], jitter=15000)
    ) as c:
        models = c.models(["v1", "v2"], ["edge-1"])
        _, plc = c.ends("a", 1)
        camera, _ = c.ends("b", 2)
        c.run(line("a", "v1", 1))
        c.run(line("b", "v1", 2))
        camera.mood(skip=1)
        agent, dropped = c.agent("sw-2"), []
        for _ in range(12):
            at = time.time() + 1.5
            c.reaches(number := c.made(c.changeover(line("a", "v2", 1), line("b", "v2", 2), at=iso(at))), "armed")
            if CONTROL:
                c.cancel(number)
            time.sleep(max(0, at - 0.2 - time.time()))
            agent.tell({"op": "cut"})
            time.sleep(0.6)
            c.cancel(number)
            time.sleep(0.9 + random.random() / 10)
            since = now()
            agent.tell({"op": "restore"})
            time.sleep(1.5)
            answered = {
                r["i"] for r in models["edge-1", "v1"].records() if r["did"] == "send" and r["end"] < r["finish_by"]
            }
            dropped.append(sum(r["cause"] == "no_grant" and r["i"] in answered for r in plc.records(since)))
        return (
            sum(dropped) > 0,
            (
                f"frames that the model answered in time and the PLC heard as no_grant, by round: {dropped}; the counts"
                f" say {c.counts('a')['missed']}"
            ),
        )


main(test)
