"""GigE Vision sends a leader and a trailer with each picture, and the packet delay comes between all packets. The pace
allows only for the picture's own packets. So a hosted, triggered camera that keeps to the delay that the source sets
misses every turn, though `bytes` counts all headers. In the control the camera makes no pause after its leader."""
import time

import lib


SIDE, MTU = 256, 9000


def scene(bench):
    bench.camera("--timed", *(["--no-pause-after-leader"] if lib.CONTROL else []))
    bench.up(lib.hosted_plant(400_000, 20_000, mtu=MTU))
    bench.listen()
    bench.source(
        "--set",
        f"Width={SIDE} Height={SIDE} ExposureTimeAbs=100 GevSCPSPacketSize={MTU}",
        "--trigger",
        "--lead-us",
        100,
    )
    packets = -(-SIDE * SIDE // (MTU - 36))
    bench.apply(lib.chain(SIDE * SIDE + 36 * packets + 72 + 44, 800_000))
    time.sleep(12)
    causes = [r["cause"] for r in bench.heard()]
    assert len(causes) > 15, "the sink has heard next to nothing"
    return (
        causes.count(None) < len(causes) / 2,
        f"{causes.count(None)} of {len(causes)} frames arrived, and {causes.count('overran')} were `overran`",
    )


lib.main(scene)
