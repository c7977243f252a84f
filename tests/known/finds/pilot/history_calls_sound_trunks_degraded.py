"""The cable of the cameras' host loses 5% of its packets. `history` says that chains were moved because this or that
trunk of the ring "is degraded". Those trunks are sound, and never had that condition (P10, I13)."""
import re
import time

import lib


def scene(site):
    site.build(lib.ring())
    site.start_cluster()
    site.start_line(lib.chain("strip", "cam-1", "plc-1", bytes=30_000, protection="full"))
    time.sleep(5)
    site.lose("to-io-1", 0 if lib.CONTROL else 5)
    time.sleep(15)
    blamed = re.findall(
        r"link (\S+) is degraded",
        "\n".join(line for line in site.cli("history").stdout.splitlines() if "way" not in line),
    )
    return set(blamed) - {"to-io-1"}, f"only to-io-1 may lose packets, and history gives as degraded: {blamed}"


lib.main(scene)
