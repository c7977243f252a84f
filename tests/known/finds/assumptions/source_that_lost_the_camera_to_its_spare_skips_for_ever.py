"""A hosted camera has a GigE source on each of two hosts. The one in use stalls for about 4 s, and goes on just after
the other has taken control of the camera. It never notices, keeps the turns and skips them all: the sink hears
`nothing` for good, and the chain says `running`. The control has the same stall, and no copy on the second host."""
import signal
import time

import lib


SET = "--set", "Width=256 Height=256 AcquisitionFrameRate=8 GevSCPSPacketSize=1500"


def scene(bench):
    bench.camera("--timed")
    bench.up(lib.hosted_plant(40_000, 15_000, hosts=2), agents=2)
    bench.listen()
    sources, due = {}, {}

    def keep_running(hosts, seconds, until=lambda: False):
        """As systemd would, a second after each end."""
        end = time.monotonic() + seconds
        while time.monotonic() < end and not until():
            for host in hosts:
                if host in sources and sources[host].poll() is None:
                    due[host] = time.monotonic() + 1
                elif time.monotonic() > due.get(host, 0):
                    sources[host] = bench.source(
                        *SET, log=host, HOLLOWMERE_SOCKET=str(bench.dir / f"cluster/programs/{host}.sock")
                    )
            time.sleep(0.002)

    hosts = ["edge-1"] if lib.CONTROL else ["edge-1", "edge-2"]
    keep_running(hosts[:1], 2)
    bench.apply(lib.chain(68000))
    bench.heard(5)
    keep_running(hosts, 2)
    stalled = sources["edge-1"]
    stalled.send_signal(signal.SIGSTOP)
    keep_running(hosts, 5, until=lambda: bench.lines("camera").count("new owner") > 1)
    stalled.send_signal(signal.SIGCONT)
    keep_running(hosts, 15)
    before = len(bench.heard())
    keep_running(hosts, 10)
    causes = [r["cause"] for r in bench.heard()[before:]]
    words = (
        f"15 to 25 s after the stall, the sink got {causes.count(None)} pictures and {causes.count('nothing')} times "
        f"`nothing`; the chain is {bench.status()['state']}; the stalled source "
        f"{'still runs' if stalled.poll() is None else 'has ended'}"
    )
    return causes.count(None) == 0 and causes.count("nothing") > 50, words


lib.main(scene)
