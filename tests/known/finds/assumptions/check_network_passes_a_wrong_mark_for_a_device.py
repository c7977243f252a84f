"""A switch marks a hosted camera's packets with DSCP 26, and not with 46 and 32, so its pictures travel as ordinary
traffic. `check-network` takes any DSCP but 0 for the right one, and exits with 0.
In the control the port sets no mark at all, which it finds."""
import re

import lib
import lib_net


def scene(net):
    net.build(lib_net.plant(1, [(lib_net.edge(1), 1), (lib_net.edge(2), 1), (lib_net.device("cam", "edge-1"), 1)]))
    mark = 0 if lib.CONTROL else 26
    script, changed = re.subn(r"ip dscp set (46|32) accept", f"ip dscp set {mark} accept", net.script("sw-1"))
    assert changed, "the script has no rule that marks"
    net.sh("sw-1", script)
    done = net.check_network()
    assert done.returncode in (0, 1), done.stderr
    return (
        done.returncode == 0,
        (
            f"with DSCP {mark} on all that the camera sends, check-network exited with "
            f"{done.returncode}: {done.stdout.splitlines()[0]}"
        ),
    )


lib.main(scene, lib_net.Network)
