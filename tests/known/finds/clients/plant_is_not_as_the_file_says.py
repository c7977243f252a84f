"""A camera has two cables. Its first one is taken out of the plant, and later the original file is applied again.
`plant -f` then says that the plant is as the file says, but the camera stays with the agent on the file's second link:
that switch's failure revokes a chain that never passes it. With --control the second cable is taken out and put
back."""
import json
import time

from lib import CONTROL, Cluster, line, main, need, plant


def test():
    whole = plant(["cam-1~sw-1", "cam-1~sw-2", "sw-1~sw-2", "plc-1~sw-1", "edge-1~sw-1"])
    with Cluster(whole) as c:
        gone = "cam-1~sw-2" if CONTROL else "cam-1~sw-1"
        need(
            c.cli("plant", "-f", c.file({**whole, "links": [x for x in whole["links"] if x["id"] != gone]})).returncode
            == 0,
            "the plant is refused",
        )
        time.sleep(1)
        if (done := c.cli("plant", "-f", c.file(whole))).returncode != 0:
            return False, "the original file is refused: " + done.stderr
        time.sleep(2)
        again = c.cli("plant", "-f", c.file(whole), "--dry-run")
        need("sw-2" not in json.dumps(c.run(line("weld", None))["grants"]), "the chain passes sw-2")
        c.agent("sw-2").kill()
        time.sleep(3)
        status = c.get("weld")
        is_told = again.returncode != 0 or "sw-2" in again.stdout + again.stderr
        return (
            status["state"] != "running" and not is_told,
            f"{again.stdout} After sw-2 has failed, weld is {status['state']}: {status.get('message', '')}",
        )


main(test)
