"""P9, E3: no request stops the cluster, and an agent's certificate speaks only for its nodes. With the certificate of
the idle edge-2, a stand-in greets with an address of 100 MiB. Its key is then revoked. The address must not get into
the ledger, where it stalls the controllers and the neighbour. --control: a short address."""
import os
import time

from lib import CONTROL, Cluster, cell, line, main, need
from libguards import CONTACT, MemoryWatch, SUBSCRIBE, StandIn, message, option_of


def test():
    with Cluster(cell(), "--tls") as cluster:
        cluster.run(line("weld", None, on=["edge-1"]))
        cluster.agent("edge-2").kill()
        time.sleep(1)
        watches = [MemoryWatch(one, 2560) for one in cluster.controllers + [cluster.agent("sw-1")]]
        agent = StandIn(cluster, "edge-2", address=CONTACT if CONTROL else b"x" * (100 << 20))
        agent.send(SUBSCRIBE, message((1, 1)))
        states, outage, answered, end = [], 0, time.monotonic(), time.monotonic() + 10
        while time.monotonic() < end:
            state = cluster.get("weld").get("state")
            outage = max(outage, time.monotonic() - answered)
            answered = time.monotonic() if state else answered
            states += [state] if state and states[-1:] != [state] else []
            time.sleep(0.02)
        need(
            cluster.cli(
                "certificate", "revoke", option_of(cluster.agent("edge-2"), "--credentials") + "/cert.pem"
            ).returncode
            == 0,
            "not revoked",
        )
        need(cluster.cli("backup", cluster.tmp + "/backup").returncode == 0, "no backup")
        size, peaks = os.path.getsize(cluster.tmp + "/backup"), [one.peak for one in watches]
        return (
            size > 1 << 20 or peaks[-1] > 200,
            (
                f"reads paused for {outage:.1f} s; the healthy chain was {states}; the controllers and the agent of "
                f"sw-1 reached {peaks} MiB; after the revocation a backup has {size} bytes"
            ),
        )


main(test)
