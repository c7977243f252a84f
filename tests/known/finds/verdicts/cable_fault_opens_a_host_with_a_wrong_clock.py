"""Of two hosts on a passive switch, edge-2's clock is 20 ms wrong, so puts are refused. Then edge-1's cable is out for
2 s. Afterwards edge-2 takes new grants with its clock still wrong, and the sound edge-1 stays `failed`. With --control
no cable is cut."""
import time

from lib import CONTROL, main, need, nodes_of
from lib_faults import Site, simulated, site


def test():
    hosts = ["edge-1", "edge-2"]
    with Site(
        site([f"{n}~ps-1" for n in ["cam-1", "plc-1"] + hosts], {"cam-1": hosts, "plc-1": hosts}), "--controllers", "1"
    ) as c:
        c.run(simulated("a"))
        time.sleep(2.5)
        need(c.agent("edge-2").tell({"op": "skew", "nodes": ["edge-2"], "offset_us": 20000}) == "ok", "no skew")
        time.sleep(2.5)
        need(c.put(simulated("b"))[0] != 200, "the skew is not noticed")
        if not CONTROL:
            c.fault("silence", links=["edge-1~ps-1"]), time.sleep(2), c.fault("restore", links=["edge-1~ps-1"])
        time.sleep(6)
        code, status = c.put(simulated("b"))
        return code == 200 and "edge-2" in nodes_of(status), f"a new put gets {code} {nodes_of(status)}; {c.unwell()}"


main(test)
