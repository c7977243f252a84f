"""The GigE source runs once with --trigger, and then without. The camera keeps the software trigger that the first run
set, so no picture ever comes. The sink hears `nothing`, which is no miss, and the chain says `running`.
In the control the first run has no --trigger either."""
import time

import lib


SET = "--set", "Width=256 Height=256"


def scene(bench):
    bench.camera()
    bench.up(lib.plant())
    bench.listen()
    first = bench.source(
        *SET, "--set", "AcquisitionFrameRate=8", *([] if lib.CONTROL else ["--trigger", "--lead-us", 60_000])
    )
    bench.apply(lib.chain(65536))
    bench.heard(5)
    first.terminate()
    first.wait(10)
    time.sleep(1)
    before = len(bench.heard())
    second = bench.source(*SET)
    time.sleep(10)
    causes = [r["cause"] for r in bench.heard()[before:]]
    words = (
        f"in 10 s the sink got {causes.count(None)} pictures and {causes.count('nothing')} times `nothing`; "
        f"the chain is {bench.status()['state']}, and the source {'runs' if second.poll() is None else 'has ended'}"
    )
    return causes.count(None) == 0 and causes.count("nothing") > 50 and second.poll() is None, words


lib.main(scene)
