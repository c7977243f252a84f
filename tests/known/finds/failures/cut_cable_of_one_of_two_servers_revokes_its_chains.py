"""Two servers on one passive switch both host the camera and the PLC, and the cable of the server in use is cut. The
other server still pings both devices, but its own cable stays `doubted`, so the chain is revoked beside an idle host.
With --control the plant has a third server, which the chain cannot use and which only serves as a witness."""
import time

from lib import CONTROL, main, need, nodes_of
from lib_faults import Site, simulated, site, told


def test():
    hosts = ["edge-1", "edge-2"]
    cables = [f"{n}~ps-1" for n in ["cam-1", "plc-1"] + hosts + ["edge-3"] * CONTROL]
    with Site(site(cables, {"cam-1": hosts, "plc-1": hosts})) as c:
        used = nodes_of(c.run(simulated("inspect", on=hosts)))[0]
        time.sleep(2.5)
        forecast = c.call("POST", "/v1/what-if", {"links": [used + "~ps-1"]})[1]
        need(forecast.get("replaced") == ["inspect"], forecast)
        c.fault("silence", links=[used + "~ps-1"])
        time.sleep(4)
        status = c.get("inspect")
        return (
            status["state"] != "running" or used in nodes_of(status),
            (
                f"what-if said that it would be re-placed; 4 s after the cut of {used}'s cable it is {told(status)};"
                f" the parts: {c.unwell()}"
            ),
        )


main(test)
