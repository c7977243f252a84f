"""A watched PLC answers no pings for 0.3 s, four times, as a busy one may. It gets every result, yet they are counted
as `lost`. In the control it answers."""
import time

import lib_site as lib


def missed(site):
    entry = site.api("/v1/delivery")["chains"][0]
    return entry["cycles"] - entry["on_time"]


def scene(site):
    site.build(lib.ring())
    site.start_cluster()
    site.start_line(lib.chain("strip", "cam-1", "plc-1", readmit=True))
    time.sleep(5)
    before, began = missed(site), time.time()
    for _ in range(4):
        site.sh(
            "plc-1",
            (
                f"sysctl -qw net.ipv4.icmp_echo_ignore_all={int(not lib.CONTROL)}; sleep 0.3; sysctl -qw"
                " net.ipv4.icmp_echo_ignore_all=0"
            ),
        )
        time.sleep(2)
    results = site.received("plc-1", began)
    due = (results[-1]["instance"] - results[0]["instance"]) // lib.PERIOD + 1
    lacking, counted = due - sum(not r["cause"] for r in results), missed(site) - before
    return counted - lacking > 4, f"the PLC lacks {lacking} of {due} results, and {counted} are counted as missed"


lib.main(scene)
