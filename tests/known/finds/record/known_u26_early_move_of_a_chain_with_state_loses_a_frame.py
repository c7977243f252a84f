#!/usr/bin/env python3
"""A new chain with state is moved to an earlier phase before it says `running`. That put is admitted without
`interrupt`, though the same put is refused a moment later. The PLC hears `lost` at the switch. T10, C1. --control waits
for `running` first."""
import time

import lib


def test():
    with lib.Cluster(lib.cell(1, lanes=2, jitter=15000, hyper=200000)) as c:
        c.models(["track"], ["edge-1"])
        camera, plc = c.ends("weld")
        time.sleep(1)

        def spec(v, phase):
            return lib.tracked("weld", deadline_us=350000, release_us=phase, params={"v": v})

        c.run(spec(1, 190000), "?wait=running" if lib.CONTROL else "")
        lib.need(lib.within(5, camera.records), "no turn")
        code, got = c.put(spec(2, 0))
        if code == 409:
            return False, "refused: " + got["message"]
        time.sleep(4)
        return "lost" in plc.heard(), f"it was admitted, and the PLC heard {plc.heard()}"


lib.main(test)
