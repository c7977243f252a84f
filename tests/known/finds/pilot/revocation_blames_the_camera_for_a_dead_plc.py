"""The PLC's cable of a chain with a tracker is pulled. The chain's reason says that only failed parts lead to its
camera, which is healthy, as is every way to it (P10, A4). The control has no tracker."""
import re
import time

import lib


def scene(site):
    site.build(lib.ring())
    site.start_cluster()
    site.start_line(lib.chain("strip", "cam-1", "plc-1", tracker=not lib.CONTROL))
    time.sleep(1)
    site.pull("to-plc-1")
    lib.wait(lambda: site.chains()["strip"]["state"] == "revoked", "the revocation", 10)
    message = site.chains()["strip"]["message"]
    return re.search("leads? to cam-1", message), message


lib.main(scene)
