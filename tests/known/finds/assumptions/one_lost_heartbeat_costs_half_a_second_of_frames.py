"""One of Aravis's heartbeats to a triggered camera is lost. Aravis waits 500 ms for its answer, and holds the lock that
each trigger needs. So one lost packet, of no picture, costs the frames of half a second. The control loses none."""
import itertools
import signal
import time

import lib


def scene(bench):
    camera = bench.camera("--timed")
    bench.up(lib.plant(50_000))
    bench.listen()
    bench.source(
        "--trigger", "--lead-us", 20_000, "--set", "Width=256 Height=256 ExposureTimeAbs=100 GevSCPSPacketSize=1500"
    )
    bench.apply(lib.chain(65536))
    before = len(bench.heard(10))
    if not lib.CONTROL:
        camera.send_signal(signal.SIGUSR1)
    time.sleep(5)
    causes = [r["cause"] for r in bench.heard()[before:]]
    gap = max([len(list(run)) for missed, run in itertools.groupby(causes, bool) if missed], default=0)
    return gap > 5, f"the longest gap was {gap} periods of 50 ms {sorted(set(causes) - {None})}"


lib.main(scene)
