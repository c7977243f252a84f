#!/usr/bin/env python3
"""A timed retire is cancelled shortly before its instant. The camera's agent confirms, and the cancel says `aborted`,
before the next turn is due. The camera still gets no turn for that period. The PLC hears nothing of it. P8, C1.
--control cancels a second earlier."""
import time

import lib


def test():
    with lib.Cluster(lib.cell(1, jitter=15000)) as c:
        c.models(["v1"], ["edge-1"])
        camera, plc = c.ends("weld")
        c.run(lib.line("weld", release_us=90000))
        gaps = []
        for _ in range(4):
            code, got = c.call(
                "POST",
                "/v1/changeovers",
                {"at": lib.iso(time.time() + 2.5), "changes": [{"op": "retire", "id": "weld"}]},
            )
            lib.need(code == 200, got)
            turn, at_us = camera.records()[-1], got["results"][0]["next"]["at_us"]
            instant = at_us - turn["i"] + turn["release"]
            time.sleep((instant - lib.now()) / 1e6 - (1.17 if lib.CONTROL else 0.17))
            code, _ = c.call("DELETE", f"/v1/changes/{got['change_id']}")
            is_in_time = (
                code == 200 and lib.now() < instant - 50000
            )  # the turn for the first release after the instant comes 10 ms before it
            time.sleep((instant - lib.now()) / 1e6 + 1.3)
            if is_in_time:
                gaps.append(
                    [
                        sum(all(r["i"] != at_us + 90000 + k * 100000 for r in one.records()) for k in range(-3, 6))
                        for one in (camera, plc)
                    ]
                )
        lib.need(gaps, "no cancel was answered in time")
        counts = c.counts("weld")
        return (
            any(turns for turns, _ in gaps),
            (
                f"after {len(gaps)} cancels in time, the periods without [a turn, a word] were {gaps};"
                f" {counts['cycles'] - counts['on_time']} misses are counted"
            ),
        )


lib.main(test)
