#!/usr/bin/env python3
"""A link is drained with an Idempotency-Key, and then gets another end in the plant. The very same request with the
same key now gets 409 `key_reused`, which says that nothing changed (A11). --control changes the link's speed."""
import lib


def main():
    plant = lib.cell()
    plant["links"].append({"id": "spare", "a": "sw-1", "b": "edge-1", "mbps": 1000})
    with lib.Cluster(plant) as c:
        drain = {"action": "drain", "links": ["spare"]}
        c.must("POST", "/v1/maintenance", drain, key="k")
        plant["links"][-1].update({"mbps": 100} if lib.CONTROL else {"b": "edge-2"})
        c.must("PUT", "/v1/plant", plant)
        status, body = c.call("POST", "/v1/maintenance", drain, key="k")
        return status != 200, f"the retry got {status} {body.get('reason', '')}"


lib.run(main)
