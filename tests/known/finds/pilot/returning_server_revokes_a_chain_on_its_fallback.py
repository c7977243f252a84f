"""The management cable of the camera's host is out. A protected chain's server loses power, and the chain runs on its
fallback. When that server boots again, the chain is revoked, though its fallback's path is sound (P7, P4, S13).
In the control the server stays off."""
import time

import lib


def scene(site):
    layout = lib.ring()
    next(node for node in layout["nodes"] if node["id"] == "cam-1")["host"] = ["io-1"]
    site.build(layout)
    site.start_cluster()
    site.start_line(lib.chain("strip", "cam-1", "plc-1", protection="edge"))
    time.sleep(5)
    site.pull("m-io-1")
    time.sleep(2)
    server = max(("gpu-1", "gpu-2"), key=[r.get("on") for r in site.received("plc-1")[-20:]].count)
    site.power_off(server)
    time.sleep(4)
    before = sum(not r["cause"] for r in site.received("plc-1", time.time() - 2))
    assert before > 15 and site.chains()["strip"]["state"] == "running"
    if not lib.CONTROL:
        site.power_on(server)
    time.sleep(7)
    status, after = site.chains()["strip"], sum(not r["cause"] for r in site.received("plc-1", time.time() - 2))
    return (
        status["state"] != "running" or after < 10,
        (
            f"{before} results in 2 s on the fallback, and {after} afterwards; the chain "
            f"is {status['state']} {status.get('message', '')}"
        ),
    )


lib.main(scene)
