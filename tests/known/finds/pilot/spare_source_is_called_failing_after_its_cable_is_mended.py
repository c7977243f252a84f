"""A camera's cable is out for 2 s. Its host is drained meanwhile, so the chain comes back on the other host. All is
well, yet after `uncordon` too `status` goes on naming its source as failing, and `history` gives the outage no end
(R17, O21). The control has the drain alone."""
import time

import lib


def scene(site):
    site.build(lib.ring())
    site.start_cluster()
    site.start_line(lib.chain("strip", "cam-1", "plc-1", readmit=True))
    time.sleep(2)
    site.pull(*["to-cam-1"] * (not lib.CONTROL))
    time.sleep(2)
    site.cli("drain", "io-1")
    site.plug("to-cam-1")
    time.sleep(5)
    site.cli("uncordon", "io-1")
    time.sleep(65)
    results = site.received("plc-1", time.time() - 60)
    good = sum(not r["cause"] for r in results)
    assert good > 550, f"only {good} results"
    said = [line.strip() for line in site.cli("status", check=False).stdout.splitlines() if "source of strip" in line]
    history = site.cli("history", "strip").stdout
    return (
        said,
        (
            f"after {good} of {len(results)} good results by way of {site.received('cam-1')[-1]['host']}, status says"
            f" {said}; history has {history.count('interrupted')} interrupted and {history.count('resumed')} resumed"
        ),
    )


lib.main(scene)
