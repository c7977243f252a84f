"""A link under a running attached chain becomes 2.5 ms slower than declared, so that every frame misses its slots. The
link stays `healthy` and takes new grants, and the chain says `running` with no result at all, beside a server that is
well. With --control the link becomes 6 ms slower, and the chain then leaves it."""
import time

from lib import CONTROL, line, main, need, nodes_of, now
from lib_faults import Site, site, told


def test():
    edges = ["edge-1", "edge-2"]
    with Site(site([f"{n}~sw-1" for n in ["cam-1", "plc-1"] + edges], cycle=50000, jitter=1000)) as c:
        c.models(["v1"], edges)
        _, plc = c.ends("inspect")
        time.sleep(1.5)
        used = nodes_of(c.run(line("inspect")))[0]
        time.sleep(1)
        need(
            c.agent(used).tell({"op": "impair", "links": [used + "~sw-1"], "delay_us": 6000 if CONTROL else 2500})
            == "ok",
            "no fault",
        )
        time.sleep(5)
        since = now()
        time.sleep(15)
        status = c.get("inspect")
        return (
            status["state"] == "running" and plc.good(since) == 0,
            (
                f"20 s later it is {told(status)}; in the last 15 s the PLC heard {plc.heard(since)}; "
                f"parts that are not healthy: {c.unwell()}; needing attention: {c.attention()}"
            ),
        )


main(test)
