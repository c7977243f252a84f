"""One server's crystal gains 100 ppm, and the other hosts' lose 100. That does no harm until the controllers are
stopped. Nothing keeps the agents' clocks together then, and within about a minute the PLC gets no result any more (L19,
S17). The control has the same crystals, and leaves the controllers on. It needs `cc`."""
import subprocess
import time

import lib


def scene(site):
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", site.dir / "drift.so", lib.HERE / "lib_drift.c"], check=True)
    site.build({**lib.ring(), "jitter": {"host": {"table": [[5_000, 0]]}}})
    for host in site.hosts:
        site.prefixes[host] = ["env", f"LD_PRELOAD={site.dir}/drift.so", f"DRIFT_PPM={100 if 'gpu' in host else -100}"]
    site.start_cluster()
    site.start_line(lib.chain("strip", "cam-1", "plc-1", deadline_us=50_000))
    began = time.time()
    time.sleep(5)
    for name in () if lib.CONTROL else site.controllers:
        site.stop(name, "controller")
    time.sleep(80)
    results = site.received("plc-1", began)
    good = [sum(not r["cause"] for r in results if 0 <= r["at"] - began - start < 5) for start in range(0, 85, 5)]
    assert good[0] > 40, f"the host is too busy: {good}"
    causes = {r["cause"] for r in results[-50:]} - {None}
    return max(good[-2:]) < 25, f"good results of 50 in each 5 s: {good}; the last causes: {sorted(causes)}"


lib.main(scene)
