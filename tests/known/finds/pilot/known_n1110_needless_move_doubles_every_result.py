"""The management cable of a PLC's host is out, and a protected chain's server dies. The fallback carries on with no
gap. The controllers still move the chain, and pass its PLC to the other host, though they know that the first cannot
hear that. The PLC then gets every result twice (N1110; P8, F3). In the control the cable stays in."""
import collections
import time

import lib


def scene(site):
    site.build(lib.ring())
    site.start_cluster()
    site.start_line(lib.chain("strip", "cam-1", "plc-2", protection="full"))
    time.sleep(5)
    last = [r for r in site.received("plc-2")[-20:] if not r["cause"]]
    site.pull(*[f"m-{last[-1]['host']}"] * (not lib.CONTROL))
    time.sleep(3)
    site.power_off(max(("gpu-1", "gpu-2"), key=[r["on"] for r in last].count))
    began = time.time()
    time.sleep(8)
    heard = collections.Counter(r["instance"] for r in site.received("plc-2", began))
    twice = [r["cause"] or "a result" for r in site.received("plc-2", began) if heard[r["instance"]] > 1]
    return twice, f"the PLC heard of {len(twice) // 2} of {len(heard)} frames twice: {dict(collections.Counter(twice))}"


lib.main(scene)
