"""The management switch is off for 8 s. Each server takes the address off its card while that has no carrier, and has a
default route on another card. Its agent takes that card's address for a new one, and drops all its grants, so a
protected chain stops (L19, F3, P7). The control has no default route."""
import time

import lib


def scene(site):
    site.build(lib.ring())
    for number, host in enumerate(site.hosts, 2):
        site.sh(
            host,
            "ip link add office up type veth peer name wall; ip link set wall up\n"
            f"ip address add 198.19.5.{number}/24 dev office\n"
            + "ip route add default via 198.19.5.1" * (not lib.CONTROL),
        )
    site.start_cluster()
    site.start_line(lib.chain("strip", "cam-1", "plc-1", protection="full"))
    cables = [f"m-{machine}" for machine in site.managed]
    site.pull(*cables)
    for host in site.hosts:
        site.sh(host, "ip address flush dev eth0")
    began = time.time()
    time.sleep(8)
    results = site.received("plc-1", began)
    good = sum(not r["cause"] for r in results)
    afresh = [
        host for host in site.hosts if any(line["event"] == "agent_starts_afresh" for line in site.log(host, "agent"))
    ]
    return (
        good < 60,
        f"the PLC got {good} of 80 results and {len(results) - good} causes; agents that started afresh: {afresh}",
    )


lib.main(scene)
