#!/usr/bin/env python3
"""A timed change of a chain with state is set. Before its time, an ordinary put raises `state_bytes`, and the state
grows. At the time `state_bytes` shrinks again and the state is erased, though no request had `interrupt` and none was
refused. T10, T5. --control sends the two requests in the other order, and the timed one is refused."""
import time

import lib


def test():
    with lib.Cluster(lib.cell(1, lanes=3, jitter=15000, hyper=200000)) as c:
        model = c.models(["track"], ["edge-1"])["edge-1", "track"]
        _, plc = c.ends("weld")
        c.run(lib.tracked("weld", params={"v": 1}))
        at = time.time() + 7

        def timed():
            return c.call(
                "POST",
                "/v1/changeovers",
                {"at": lib.iso(at), "changes": [{"op": "put", "chain": lib.tracked("weld", params={"v": 3})}]},
            )

        def larger():
            return c.put(lib.tracked("weld", state_bytes=1000, params={"v": 2}), "?wait=running")

        for request in (larger, timed) if lib.CONTROL else (timed, larger):
            code, got = request()
            if code == 409:
                return False, "refused: " + got["message"]
            lib.need(code == 200, got)
        model.mood(grow=2)
        time.sleep(at + 3 - time.time())
        counts = lib.counted(plc)
        falls = [(a, b) for a, b in zip(counts, counts[1:]) if b <= a]
        return bool(falls), f"both requests were admitted, and the tracker's count fell: {falls}"


lib.main(test)
