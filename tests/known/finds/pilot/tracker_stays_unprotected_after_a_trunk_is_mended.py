"""One trunk of the ring is out for 3 s. The zone-protected chain with a tracker, which lost no cycle, never gets its
protection back, though the plant is as before and almost empty (F17, F19). Retired and put again, it has it at once."""
import time

import lib


def scene(site):
    site.build(lib.ring())
    site.start_cluster()
    spec = lib.chain("strip", "cam-1", "plc-1", tracker=True, protection="zone")
    site.start_line(spec, lib.chain("edge", "cam-2", "plc-2", protection="full"))
    time.sleep(8)
    assert not site.chains()["strip"].get("protection_missing")
    site.pull(*["west-a"] * (not lib.CONTROL))
    time.sleep(3)
    site.plug("west-a")
    time.sleep(30)
    status = site.chains()["strip"]
    site.cli("retire", "strip")
    time.sleep(2)
    is_back = site.apply(spec, check=False).returncode == 0 and not site.chains()["strip"].get("protection_missing")
    lacks = status.get("protection_missing", False)
    return (
        lacks and is_back,
        (
            f"30 s later protection_missing is {lacks}, and the exposed zones are {status['exposed']['zones']}; "
            f"protected after a retire and a put: {is_back}"
        ),
    )


lib.main(scene)
