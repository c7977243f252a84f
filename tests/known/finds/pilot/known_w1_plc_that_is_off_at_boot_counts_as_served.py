"""The whole plant is switched off and on, and the PLC, which was watched, stays off. `status` names it, but the
chain says `running` (W1 and U14; P6, P10). In the control the PLC comes back too, and is switched off 8 s later."""
import time

import lib


def scene(site):
    site.build(lib.ring())
    site.start_cluster()
    site.start_line(lib.chain("strip", "cam-1", "plc-1", readmit=True))
    machines = [*site.nodes, *site.controllers]
    site.power_off(*machines)
    site.power_on(*[name for name in machines if name != "plc-1" or lib.CONTROL])
    time.sleep(8)
    if lib.CONTROL:
        site.power_off("plc-1")
    time.sleep(8)
    state, status = site.chains()["strip"]["state"], site.cli("status", check=False).stdout
    return (
        state == "running",
        f"with its PLC off the chain is {state}; status ends with {status.splitlines()[-1]!r}",
    )


lib.main(scene)
