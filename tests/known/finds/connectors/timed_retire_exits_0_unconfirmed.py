"""`retire --at` while the camera's agent has lost the management network. It should wait for the camera to confirm,
and exit with 5 after its --timeout. It exits with 0 at once, names no camera, and the chain drives the PLC past the
time. The control leaves the agent connected."""
import time

import lib


def scene(bench):
    bench.up(lib.plant())
    bench.python("source", lib.COUNTING_SOURCE)
    bench.listen()
    bench.apply(lib.chain(8, 200_000))
    bench.heard(5)
    if not lib.CONTROL:
        assert bench.tell(bench.agent("sw"), '{"op": "cut"}') == "ok"
    time.sleep(1.5)
    done = bench.cli("retire", "c", "--at", "+5s", "--timeout", "2s", check=False)
    time.sleep(7)
    before = len(bench.heard())
    time.sleep(2)
    results = sum(not r["cause"] for r in bench.heard()[before:])
    words = " ".join((done.stdout + done.stderr).split())
    return (
        done.returncode == 0 and results > 0,
        f"exit code {done.returncode}, '{words}'; {results} results reached the PLC from 2 to 4 s after that time",
    )


lib.main(scene)
