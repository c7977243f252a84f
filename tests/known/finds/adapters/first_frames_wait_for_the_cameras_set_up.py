"""Plain use: a source has long been attached, and its chain is put. The camera takes 2 ms for each command, and the
period is 20 ms. The source now sets the camera up within its first turn, so each start of the chain misses frames. The
control's period is 400 ms."""
import time

import lib


PERIOD_US = 400_000 if lib.CONTROL else 20_000


def scene(bench):
    bench.camera("--command-ms=2")
    bench.up(lib.plant(PERIOD_US, 10_000))
    bench.listen()
    bench.source("--trigger", "--lead-us", 12_000, "--set", "Width=32 Height=32 ExposureTimeAbs=100")
    time.sleep(4)
    starts = []
    for _ in range(6):
        first = len(bench.heard())
        bench.apply(lib.chain(1024, 400_000))
        causes = [r["cause"] for r in bench.heard(sum(not r["cause"] for r in bench.heard()) + 3)[first:]]
        starts.append(causes[: causes.index(None)])
        bench.cli("retire", "c")
        time.sleep(1.5)
    return sum(map(bool, starts)) >= 5, f"before their first result, six starts gave {starts}"


lib.main(scene)
