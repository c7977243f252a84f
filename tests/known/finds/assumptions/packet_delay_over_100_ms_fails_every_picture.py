"""The planner gives a hosted camera the lowest pace, here 122 ms between packets for 64 KiB a second in jumbo frames.
Aravis gives a picture up after 100 ms without a packet, and the source leaves that so. Every picture is `failed`,
and the log blames the cable. The control has half the period and deadline, and so half the delay."""
import time

import lib


def scene(bench):
    period_us = 500_000 if lib.CONTROL else 1_000_000
    bench.camera("--timed")
    bench.up(lib.hosted_plant(period_us, 20_000, mtu=9000))
    bench.listen()
    bench.source("--set", "Width=256 Height=256 ExposureTimeAbs=100 GevSCPSPacketSize=9000 AcquisitionFrameRate=0.5")
    bench.apply(lib.chain(66_000, 2 * period_us))
    time.sleep(16)
    causes = [r["cause"] for r in bench.heard()]
    good, failed = causes.count(None), causes.count("failed")
    assert good + failed > 3, "hardly a picture has come"
    return (
        failed > good,
        (
            f"with a packet delay of {bench.records('camera')[-1]['delay_ns'] // 10**6} ms, {good} pictures "
            f"arrived and {failed} were `failed`"
        ),
    )


lib.main(scene)
