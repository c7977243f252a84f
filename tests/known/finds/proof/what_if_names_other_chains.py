"""On a full passive plant with 21 chains, `what-if` is asked about the largest server, which also hosts both devices.
That server is then killed. The real failure revokes chains that `what-if` did not name, and spares one that it did.
With --control only the first three chains run."""
import json
import os
import time

import lib


def test():
    scene = json.load(open(os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib_full_plant.json")))
    with lib.Cluster(scene["plant"], "--planners", "1", "--traffic", "0") as c:
        for spec in scene["chains"][: 3 if lib.CONTROL else None]:
            c.put(spec, "?wait=running")
        time.sleep(8)  # for batches to merge
        forecast = c.call("POST", "/v1/what-if", {"nodes": ["e1"]})[1]
        lib.need(c.call("GET", "/v1/ledger")[1]["revision"] == forecast["revision"], "the ledger is not at rest")
        c.agent("e1").kill()
        time.sleep(4)
        said = sorted(one["id"] for one in forecast["lost"])
        real = sorted(one["id"] for one in c.call("GET", "/v1/ledger")[1]["chains"] if one["state"] == "revoked")
        return said != real, f"what-if named {said}, and the failure revoked {real}"


lib.main(test)
