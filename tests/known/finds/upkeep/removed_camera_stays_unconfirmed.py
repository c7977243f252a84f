"""A camera's switch dies. Its chain is retired, and both are taken out of the plant. `status` then fails for ever,
since the removed camera has not confirmed. The control retires the chain before the switch dies."""
import signal
import time

from lib import CONTROL, Cluster, line, main, need, plant, within


REST = ["cam-1~sw-1", "plc-1~sw-1", "edge-1~sw-1"]


def test(root):
    c = Cluster(root).up(plant(REST + ["sw-1~sw-2", "cam-2~sw-2"]), "--agents", 3)
    c.put(line("a", None, source="cam-2"))
    if CONTROL:
        need(c.cli("retire", "a").returncode == 0, "retire")
    c.stop(c.agent("sw-2"), how=signal.SIGKILL)
    time.sleep(2)
    if not CONTROL:
        need(c.cli("retire", "a").returncode == 0, "retire")
    need(c.cli("plant", "-f", c.file(plant(REST))).returncode == 0, "plant")
    time.sleep(3)
    within(10, lambda: "unconfirmed" not in c.attention(), 0.5)
    again = c.cli("retire", "a", "--timeout", "2s").returncode
    status = c.cli("status")
    return (
        "unconfirmed" in c.attention(),
        f"a second retire exits with {again}; status exits with {status.returncode}: {status.stdout.splitlines()[-1]}",
    )


main(test)
