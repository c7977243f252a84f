"""Each frame must say when it was exposed. Aravis stamps a picture when its thread reads the first packet, not when
that arrives. So after a stall of the source, pictures that waited in the socket reach the sink with a time that is
too late by up to the stall. The control has no stall."""
import signal
import time

import lib


def scene(bench):
    bench.camera("--timed")
    bench.up(lib.plant(400_000))
    bench.listen()
    source = bench.source(
        "--set", "Width=256 Height=128 AcquisitionFrameRate=2 ExposureTimeAbs=100 GevSCPSPacketSize=1500"
    )
    bench.apply(lib.chain(32768))
    bench.heard(3)
    for _ in range(12):
        if not lib.CONTROL:
            source.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        source.send_signal(signal.SIGCONT)
        time.sleep(0.73)
    errors = sorted((r["taken"] - r["exposed"]) // 1000 for r in bench.heard() if not r["cause"] and r["taken"])
    wrong = [error for error in errors if error > 100]
    return (
        bool(wrong),
        (
            f"{len(wrong)} of {len(errors)} frames said that they were taken over 100 ms later than they "
            f"were; the worst was {errors[-1]} ms off"
        ),
    )


lib.main(scene)
