"""A server whose agent runs without privileges becomes the host of a new PLC. The scripts are run after `plant -f`, as
their first comment says. The agent asked for its ping socket a moment too early, and never asks again. So the PLC can
die while its chain says `running` and counts no miss (S9, P6). The control runs the scripts first."""
import time

import lib


def scene(site):
    site.build(lib.ring())
    site.prefixes["gpu-1", "agent"] = ["setpriv", "--bounding-set=-net_raw", "--inh-caps=-net_raw"]
    site.start_cluster()
    site.describe(lib.ring((lib.device("plc-3", ["gpu-1"]), "sw-east")))
    site.power_on("plc-3")
    steps = [lambda: site.cli("plant", "-f", "plant.json"), lambda: [site.run_script(node) for node in site.nodes]]
    for step in reversed(steps) if lib.CONTROL else steps:
        step()
        time.sleep(1)
    site.start_line(lib.chain("strip", "cam-1", "plc-3"))
    time.sleep(15)
    site.power_off("plc-3")
    time.sleep(6)
    state, status = site.chains()["strip"]["state"], site.cli("status", check=False).stdout
    return (
        state == "running" and "plc-3" not in status,
        f"6 s after the PLC's death the chain is {state}; status ends with {status.splitlines()[-1]!r}",
    )


lib.main(scene)
