"""An open changeover has given a retired simulated chain's room to its successor, and keeps the rest for an abort. A
change of the plant that slows a link of that room is taken as breaking no grant. After a cancel the chain is
`displaced` for good, and is not revoked either. With --control the successor needs none of its room, and the same
change of the plant is refused."""
import copy
import time

import lib


def test():
    plant = lib.cell(edges=2, cycle=20000, jitter=100)
    lib.part(plant, "cam-1~sw-1")["mbps"] = 100
    old = lib.line("old", None, wcet_us=2000, on=["edge-1"], deadline_us=40000, bytes=150000)
    heir = lib.line("heir", None, wcet_us=2000, on=["edge-2"], bytes=1000 if lib.CONTROL else 150000)
    other = lib.line("other", None, n=2, wcet_us=2000, on=["edge-2"])
    later = copy.deepcopy(other)
    later["stages"][0].update(program="v2", startup_us=30000000)  # keeps the change open
    slower = copy.deepcopy(plant)
    lib.part(slower, "edge-1~sw-1")["mbps"] = 10
    with lib.Cluster(plant, "--agents", "1") as c:
        c.run(old)
        c.run(other)
        code, answer = c.call(
            "POST",
            "/v1/changeovers",
            {
                "atomic": True,
                "changes": [{"op": "retire", "id": "old"}, {"op": "put", "chain": heir}, {"op": "put", "chain": later}],
            },
        )
        lib.need(code == 200, answer)
        time.sleep(0.5)
        code, refusal = c.call("PUT", "/v1/plant", slower)
        lib.need(code in (200, 409), refusal)
        lib.need(c.call("DELETE", f"/v1/changes/{answer['change_id']}")[0] in (200, 202), "no cancel")
        back = lib.within(15, lambda: c.get("old")["state"] == "running")
        return (
            not back,
            (
                f"the plant's change got {code}; up to 15 s after the cancel, {lib.brief(c.get('old'))}:"
                f" {c.get('old').get('message')}"
            ),
        )


lib.main(test)
