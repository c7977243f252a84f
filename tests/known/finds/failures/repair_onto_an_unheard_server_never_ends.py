"""Three of five servers on a passive switch die together. A chain of the first is repaired onto the second, which is
then only `unheard`. It says `displaced`, without `unheard`, for as long as they are off, beside two idle servers. New
chains for those two are held up as well. With --control only the first two die."""
import time

from lib import CONTROL, main, need, nodes_of
from lib_faults import Site, simulated, site, told


def test():
    cables = [f"{n}~ps-1" for n in ["cam-1", "plc-1", "cam-2", "plc-2"] + [f"edge-{i}" for i in range(1, 6)]]
    with Site(
        site(cables, {n: ["edge-4"] for n in ("cam-1", "plc-1")} | {n: ["edge-5"] for n in ("cam-2", "plc-2")})
    ) as c:
        need(
            nodes_of(c.run(simulated("inspect", on=["edge-1", "edge-2", "edge-5"]))) == ["edge-1"],
            "it is not on edge-1",
        )
        time.sleep(2)
        for node in ["edge-1", "edge-2"] + ["edge-3"] * (not CONTROL):
            c.agent(node).kill()
        time.sleep(3)
        began = time.monotonic()
        code, answer = c.call("PUT", "/v1/chains/other", simulated("other", "cam-2", "plc-2"), timeout=30)
        waited = time.monotonic() - began
        time.sleep(max(0, 10 - waited))
        status = c.get("inspect")
        return (
            (status["state"] == "displaced" and not status.get("unheard")) or code != 200,
            (
                f"{3 + max(10, waited):.0f} s after the deaths it is {told(status)}; edge-2 is {c.condition('edge-2')};"
                f" a put for the idle edge-5 got {code} {answer.get('reason', '')} after {waited:.1f} s"
            ),
        )


main(test)
