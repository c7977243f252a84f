"""A chain with state gets a new spec whose period is 50 ms in place of 200. Every frame has a result, but the first
turn of the new spec is told by `turn.missed` that frames got none. The control changes only the params."""
from lib import CONTROL, Cluster, cell, line, main, need, now, tracked, within


def spec(period_us, **more):
    one = line("strip", "tracker", wcet_us=3000, period_us=period_us, deadline_us=100000, release_us=0, **more)
    one["stages"][0]["state_bytes"] = 200
    return one


def test():
    with Cluster(cell(2, cycle=50000, hyper=200000, jitter=5000)) as c:
        c.models(["tracker"], ["edge-1", "edge-2"])
        camera, plc = c.ends("strip")
        c.run(spec(200000))
        need(within(10, lambda: plc.good() > 8), plc.heard())
        done = c.cli("apply", "-f", c.file(spec(200000 if CONTROL else 50000, params={"v": 2})))
        changed = now()
        need(done.returncode == 0 and within(10, lambda: plc.good(changed) > 8), done.stdout + done.stderr)
        frames, turns = [r["i"] for r in camera.records()], tracked(plc)
        for (before, _), (r, t) in zip(turns, turns[1:]):
            between = sum(before["i"] < i < r["i"] for i in frames)
            if t["missed"] > between:
                return (
                    True,
                    (
                        f"between the results {before['i']} and {r['i']} the camera had {between} turns, but `missed`"
                        f" was {t['missed']}; the PLC heard {plc.heard()}"
                    ),
                )
        return False, f"`missed` was true in all {len(turns)} turns"


main(test)
