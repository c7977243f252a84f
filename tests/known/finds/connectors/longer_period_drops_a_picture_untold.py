"""A running chain gets a longer period, which is still shorter than the time between its camera's pictures. The GigE
source takes that for a break in the turns: it stops the camera and throws the waiting picture away. The sink hears no
miss. The control changes only the recipe."""
import time

import lib


def scene(bench):
    bench.camera("--timed")
    bench.up({**lib.plant(50_000), "hyperperiod_us": 400_000})
    bench.listen()
    bench.source("--lead-us", 45_000, "--set", "Width=256 Height=256 ExposureTimeAbs=100 AcquisitionFrameRate=2.3")
    bench.apply(lib.chain(65536, release_us=0))
    bench.heard(3)
    for number in range(70):
        period_us = 50_000 if lib.CONTROL or number % 2 else 400_000
        done = bench.send(lib.chain(65536, release_us=0, period_us=period_us, params={"n": number}))
        assert done.returncode == 0, done
        time.sleep(number % 9 * 0.05)
    time.sleep(1.5)
    words = [r for r in bench.heard() if r["cause"] != "nothing"]
    holes = [
        (b["exposed"] - a["exposed"]) // 1000
        for a, b in zip(words, words[1:])
        if not a["cause"] and not b["cause"] and b["exposed"] - a["exposed"] > 700_000
    ]
    seen = {r["exposed"] for r in words}
    thrown = [r["block"] for r in bench.records("camera") if r["exposed"] not in seen and r["exposed"] < max(seen)]
    return (
        bool(holes),
        (
            f"a picture is due each 435 ms; with no miss between them, good ones lay {holes} ms apart. "
            f"Sent and never seen: {thrown}. Misses: {[r['cause'] for r in words if r['cause']]}"
        ),
    )


lib.main(scene)
