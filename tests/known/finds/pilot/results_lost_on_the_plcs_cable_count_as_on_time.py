"""A watched PLC's cable is out for 0.7 s. The cluster notices, and displaces the chain. Yet it counts the results that
never reached the PLC as on time, and `history` says that there was no gap (A23, I13, P8)."""
import time

import lib


def missed(site):
    entry = site.api("/v1/delivery")["chains"][0]
    return entry["cycles"] - entry["on_time"]


def scene(site):
    site.build(lib.ring())
    site.start_cluster()
    site.start_line(lib.chain("strip", "cam-1", "plc-1", readmit=True))
    time.sleep(8)
    before, began = missed(site), time.time()
    for _ in range(3):
        time.sleep(1)
        site.pull(*["to-plc-1"] * (not lib.CONTROL))
        time.sleep(0.65)
        site.plug("to-plc-1")
        time.sleep(4)
    results = site.received("plc-1", began)
    due = (results[-1]["instance"] - results[0]["instance"]) // lib.PERIOD + 1
    lacking, counted = due - sum(not r["cause"] for r in results), missed(site) - before
    gaps = [
        line.split("; ")[-1].strip() for line in site.cli("history", "strip").stdout.splitlines() if "displaced" in line
    ]
    return (
        lacking - counted > 9,
        f"the PLC lacks {lacking} of {due} results, and {counted} are counted as missed; history: {gaps}",
    )


lib.main(scene)
