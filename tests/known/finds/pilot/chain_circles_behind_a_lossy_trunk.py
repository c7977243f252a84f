"""The trunk to a room of eight servers loses 1% of its packets, which is every third picture. The chain gets one new
grant after another over that same trunk, though the ring's other way and the other room are idle (P5). `status` never
names the trunk."""
import time

import lib


def scene(site):
    site.build(lib.ring(*[(lib.server(f"gpu-{n}", "west"), "sw-west") for n in range(3, 10)]))
    site.start_cluster()
    site.start_line(lib.chain("strip", "cam-1", "plc-1", bytes=60_000))
    time.sleep(5)
    assert "west-a" in site.links_of("strip")
    site.lose("west-a", 0 if lib.CONTROL else 1)
    began, grants, last, named = time.time(), set(), 0, False
    while time.time() - began < 30:
        for grant in site.chains()["strip"]["grants"]:
            if any("west-a" in hop.get("links", []) for hop in grant["hops"]):
                grants.add(grant["id"])
                last = time.time() - began
        named |= "west-a" in site.cli("status", check=False).stdout
        time.sleep(0.3)
    lost = sum(r["cause"] == "lost" for r in site.received("plc-1", began))
    return (
        len(grants) > 4 and lost > 5,
        (
            f"{len(grants) - 1} new grants over the trunk, which it still crossed after {last:.0f} s; "
            f"the PLC lost {lost} results; status named the trunk: {named}"
        ),
    )


lib.main(scene)
