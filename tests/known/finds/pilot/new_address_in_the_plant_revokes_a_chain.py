"""The plant's file gives a server in use another `address`, and the exported scripts are run again on every machine.
`plant -f --dry-run` says that this breaks no grant, `plant -f` makes the change, and the chain is revoked (C1, C30).
The control changes that link's description instead."""
import time

import lib


def scene(site):
    layout = lib.ring()
    site.build(layout)
    site.start_cluster()
    site.start_line(lib.chain("strip", "cam-1", "plc-1"))
    link = next(link for link in layout["links"] if link["id"] == "to-io-2")
    link.update({"description": "blue"} if lib.CONTROL else {"address": "198.18.0.99/24"})
    site.describe(layout)
    for node in site.nodes:
        site.run_script(node)
    time.sleep(2)
    assert sum(not r["cause"] for r in site.received("plc-1", time.time() - 1)) > 5, "the scripts alone have stopped it"
    forecast = site.cli("plant", "-f", "plant.json", "--dry-run", check=False).stdout.strip().split("\n")[-1]
    code = site.cli("plant", "-f", "plant.json", check=False).returncode
    time.sleep(5)
    state, good = site.chains()["strip"]["state"], sum(not r["cause"] for r in site.received("plc-1", time.time() - 2))
    return (
        state != "running" or good < 10,
        f"{forecast!r}; exit code {code}; the chain is {state}, with {good} results in 2 s",
    )


lib.main(scene)
