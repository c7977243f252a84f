"""A sound hosted PLC answers 100 pings at once and then one a second, as a guard against floods. All its other traffic
passes. Its host's own 20 pings a second use that up, the PLC is called failed, and its running chain is revoked.
In the control it has no limit. `--limit "10/second burst 50"` tries another, here one that only bars new chains."""
import sys

import lib_net as lib

LIMIT = sys.argv[sys.argv.index("--limit") + 1] if "--limit" in sys.argv else "1/second burst 100"


def scene(net):
    net.build(lib.plant(1, [(lib.edge(1), 1), (lib.device("cam"), 1), (lib.device("plc", "edge-1"), 1)]))
    if not lib.CONTROL:
        net.sh(
            "plc",
            (
                "nft add table ip guard; nft add chain ip guard in '{ type filter hook input priority 0; }';"
                f"nft add rule ip guard in icmp type echo-request limit rate over {LIMIT} packets drop"
            ),
        )
    net.start("cam", "source", sys.executable, "-c", lib.SOURCE)
    net.start("edge-1", "heard", sys.executable, "-c", lib.SINK)
    net.start_cluster()
    net.apply(lib.chain(1000, 200_000))
    net.heard(5)
    net.results(10)
    heard, chain = net.results(5), net.status()
    other = net.apply({**lib.chain(1000, 200_000), "id": "other", "attached": False}, check=False)
    print(net.said(), other.stdout, other.stderr, sep="\n")
    return (
        chain["state"] != "running" or other.returncode != 0,
        (
            f"the chain is {chain['state']} ({chain.get('message', 'no message')}), its PLC heard"
            f" {heard or 'nothing'} in 5 s, and a new chain's apply exits with {other.returncode}"
        ),
    )


lib.main(scene)
