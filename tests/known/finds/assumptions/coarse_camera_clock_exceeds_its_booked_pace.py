"""A camera counts its packet delay in ticks of its own clock, and Aravis rounds the source's delay down to those. With
a clock of 1 MHz, a hosted camera is so set to send faster than is booked for it. The control has a clock of 1 GHz."""
import json

import lib


def scene(bench):
    bench.camera("--timed", f"--ticks={10**9 if lib.CONTROL else 10**6}")
    bench.up(lib.hosted_plant(20_000, 2_000, slot_us=125))
    bench.listen()
    # The pace depends only on `bytes`, so small pictures will do.
    bench.source("--set", "Width=256 Height=256 GevSCPSPacketSize=1500 AcquisitionFrameRate=2")
    bench.apply(lib.chain(1_600_000, 200_000))
    delay_ns = lib.wait(lambda: bench.records("camera"), "a packet delay")[-1]["delay_ns"]
    booked = json.loads(bench.cli("explain", "c", "-o", "json").stdout)["grants"][0]["hops"][0]["mbps"]
    mbps = 1542 * 8000 / (1542 * 8 + delay_ns)
    return (
        mbps > booked * 1.001,
        f"{booked:.1f} Mbit/s are booked, and the camera's delay of {delay_ns} ns gives {mbps:.1f}",
    )


lib.main(scene)
