"""A camera has two hosts, each with the packaged source, which is restarted each second as under systemd. The spare
exits before it attaches, since the camera is taken. When the first host dies, the chain is revoked after 0.9 s, long
before the camera lets the spare in. With --agent-only, only that host's agent dies and the chain has `readmit`: the
source there keeps the camera, so the chain never returns. The control has a Python source on each host."""
import os
import signal
import sys
import time

import lib


AGENT_ONLY = "--agent-only" in sys.argv
OPTIONS = "--lead-us", 20_000, "--set", "Width=256 Height=256 ExposureTimeAbs=100 AcquisitionFrameRate=5"


def scene(bench):
    bench.camera("--timed")
    layout = lib.hosted_plant(hosts=3)
    layout["nodes"][-2]["host"], layout["nodes"][-1]["host"] = ["edge-1", "edge-2"], ["edge-3"]
    bench.up(layout, agents=3)
    bench.listen()

    def start(host):
        place = {"HOLLOWMERE_SOCKET": str(bench.dir / f"cluster/programs/{host}.sock")}
        if lib.CONTROL:
            return bench.spawn(host, sys.executable, "-c", lib.COUNTING_SOURCE, **place)
        return bench.source(*OPTIONS, log=host, **place)

    def keep_spare_running(seconds):
        nonlocal spare
        for _ in range(seconds):
            if not spare or spare.poll() is not None:
                spare = start("edge-2")
            time.sleep(1)

    first, spare = start("edge-1"), None
    time.sleep(1.5)
    bench.apply(lib.chain(65536, readmit=AGENT_ONLY))
    bench.heard(5)
    keep_spare_running(2)
    os.kill(bench.agent("edge-1")["pid"], signal.SIGKILL)
    if not AGENT_ONLY:
        first.kill()
    keep_spare_running(12)
    before = len(bench.heard())
    keep_spare_running(3)
    results, status = sum(not r["cause"] for r in bench.heard()[before:]), bench.status()
    return (
        results == 0,
        (
            f"{results} results from 12 to 15 s after the death; the chain is {status['state']} "
            f"({status.get('message')}); the spare last said {bench.lines('edge-2')[-1:]}"
        ),
    )


lib.main(scene)
