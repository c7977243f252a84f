"""An attached chain's server dies. Its repair takes a link that is 2.5 ms slower than declared, which is too little to
be called `degraded`. Every frame is late there, so the chain says `displaced` without end, beside a third server that
is well. New chains are held up as well. With --control the link is 6 ms slower, and the chain then goes on to the third
server in time."""
import time

from lib import CONTROL, line, main, need, nodes_of, now
from lib_faults import Site, simulated, site, told


def test():
    edges = ["edge-1", "edge-2", "edge-3"]
    with Site(site([f"{n}~sw-1" for n in ["cam-1", "plc-1", "cam-2", "plc-2"] + edges], cycle=50000, jitter=1000)) as c:
        c.models(["v1"], edges)
        _, plc = c.ends("inspect")
        time.sleep(1.5)
        need(nodes_of(c.run(line("inspect"))) == ["edge-1"], "it is not on edge-1")
        need(
            c.agent("edge-2").tell({"op": "impair", "links": ["edge-2~sw-1"], "delay_us": 6000 if CONTROL else 2500})
            == "ok",
            "no fault",
        )
        time.sleep(1)
        c.agent("edge-1").kill()
        time.sleep(3)
        since, began = now(), time.monotonic()
        early = c.get("inspect")
        code, answer = c.call("PUT", "/v1/chains/other", simulated("other", "cam-2", "plc-2"), timeout=30)
        waited = time.monotonic() - began
        time.sleep(max(0, 10 - waited))
        return (
            early["state"] == "displaced",
            (
                f"3 s after the death it was {early['state']}, and after {3 + max(10, waited):.0f} s it is"
                f" {told(c.get('inspect'))}; the PLC heard {plc.heard(since)}; a put of another chain got"
                f" {code} {answer.get('reason', '')} after {waited:.1f} s; the parts: {c.unwell()}"
            ),
        )


main(test)
