"""A protected chain with a tracker and `readmit` has a new recipe set for a time eight hours away. Its camera's cable
is out for 2 s, so it is revoked. It does not come back when the cable does (F10, S9). The control has no timed
change."""
import time

import lib


def scene(site):
    site.build(lib.ring())
    site.start_cluster()
    spec = lib.chain("strip", "cam-1", "plc-1", readmit=True, params={"recipe": 1}, tracker=True, protection="edge")
    site.start_line(spec)
    if not lib.CONTROL:
        site.apply({**spec, "params": {"recipe": 2}}, options=["--at", "+8h"])
    time.sleep(1)
    site.pull("to-cam-1")
    lib.wait(lambda: site.chains()["strip"]["state"] == "revoked", "the revocation", 10)
    time.sleep(1)
    site.plug("to-cam-1")
    time.sleep(15)
    state, good = site.chains()["strip"]["state"], sum(not r["cause"] for r in site.received("plc-1", time.time() - 2))
    return state == "revoked", f"15 s after the cable is back, the chain is {state}, with {good} results in 2 s"


lib.main(scene)
