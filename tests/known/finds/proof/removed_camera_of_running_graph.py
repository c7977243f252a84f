"""A graph runs without one of its sinks, whose switch is down. The camera that feeds only that sink is removed from the
plant, and that is taken. The graph runs on with a spec that names a missing node, `verify` fails the ledger, and its
next repair revokes it beside an idle server. With --control the switch stays up, and the same change is refused."""
import copy
import time

import lib


def test():
    plant = lib.plant(
        ["cam-1~sw-1", "cam-2~sw-1", "plc-1~sw-1", "edge-1~sw-1", "edge-2~sw-1", "sw-1~sw-2", "plc-2~sw-2"], jitter=1000
    )
    graph = {
        "id": "strip",
        "deadline_us": 200000,
        "sources": [{"node": f"cam-{n}", "bytes": 2000} for n in (1, 2)],
        "stages": [{"name": f"view-{n}", "from": [f"cam-{n}"], "wcet_us": 2000, "out_bytes": 100} for n in (1, 2)],
        "sinks": [{"node": f"plc-{n}", "from": f"view-{n}"} for n in (1, 2)],
    }
    smaller = copy.deepcopy(plant)
    smaller["nodes"].remove(lib.part(plant, "cam-2"))
    smaller["links"].remove(lib.part(plant, "cam-2~sw-1"))
    with lib.Cluster(plant) as c:
        c.run(graph)
        if not lib.CONTROL:
            c.agent("sw-2").kill()
            lib.need(
                lib.within(
                    5, lambda: (s := c.get("strip")).get("without") and all(g.get("without") for g in s["grants"])
                ),
                "it keeps its sink",
            )
            time.sleep(1.5)
        code, answer = c.call("PUT", "/v1/plant", smaller)
        lib.need(code in (200, 409), answer)
        if not lib.CONTROL:
            c.agent("sw-2").start()
        time.sleep(5)
        status = c.get("strip")
        verdict = c.cli("verify", c.file(smaller if code == 200 else plant), c.file(c.call("GET", "/v1/ledger")[1]))
        c.agent(lib.nodes_of(status)[0]).kill()
        time.sleep(3)
        return (
            verdict.returncode != 0,
            (
                f"the change got {code}; {lib.brief(status)}; verify exits with {verdict.returncode}:"
                f" {verdict.stdout.splitlines()[:1]}; after the death of its server beside an idle one,"
                f" {lib.brief(c.get('strip'))}: {c.get('strip').get('message')};"
                f" {sum(one.exited() for one in c.controllers)} controllers died"
            ),
        )


lib.main(test)
