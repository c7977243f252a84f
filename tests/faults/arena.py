"""The plant that the clients race on. Run this file to print it.

    racers' cameras - west ==backbone== east - racers' PLCs, and the other chains' devices
                                         |--- busy (one lane), safe-1, safe-2
                                         |--- rack-a, rack-b --- spare-1 ... spare-4 (each on both racks)

East and the safe nodes are never made to fail, so a chain that keeps to them has no excuse.
"""
import json

SAFE = ["safe-1", "safe-2"]
SPARES = [f"spare-{i}" for i in range(1, 5)]
RACKS = ["rack-a", "rack-b"]
RACE_CELLS = 4


def plant(backbone_mbps=100, busy_lanes=1):
    nodes, links = [], []

    def add(name, kind, *switches, **more):
        nodes.append({"id": name, "kind": kind, **more})
        for switch in switches:
            links.append({"id": f"{name}.{switch}", "a": name, "b": switch, "mbps": 1000, "delay_us": 5})

    add("west", "switch")
    add("east", "switch")
    links.append({"id": "backbone", "a": "west", "b": "east", "mbps": backbone_mbps, "jitter": "noisy"})
    for name in RACKS:
        add(name, "switch", "east")
    for name in SPARES:
        add(name, "edge", *RACKS, lanes=2, labels=["spare"], memory_mb=3000, jitter="bounded")
    for name in SAFE:
        add(name, "edge", "east", lanes=2, jitter="bounded")
    add("busy", "edge", "east", lanes=busy_lanes)
    for i in range(RACE_CELLS):
        add(f"cam-{i}", "device", "west", jitter="bounded")
        add(f"plc-{i}", "device", "east")
    add("sensor", "device", "east", jitter="bounded")
    add("valve", "device", "east")
    return {"name": "arena", "cycle_us": 10000, "slot_us": 125, "hyperperiod_us": 20000, "clock_error_us": 1,
            "jitter_independent": True, "nodes": nodes, "links": links,
            "jitter": {"noisy": {"exponential_p99_us": 400}, "bounded": {"table": [[50, 0.1], [200, 0]]}}}


def racer(rng):
    """About a dozen fill the backbone, and three the busy node."""
    stages = [{"wcet_us": rng.choice([1500, 3000]), "out_bytes": 128, "on": ["busy"]}] if rng.random() < 0.25 else []
    return {"source": f"cam-{rng.randrange(RACE_CELLS)}", "sink": f"plc-{rng.randrange(RACE_CELLS)}",
            "bytes": rng.choice([3000, 8000, 12000, 20000]), "stages": stages,
            "period_us": rng.choice([10000, 10000, 20000])}


def local_chain(**placement):
    return {"source": "sensor", "sink": "valve", "bytes": 500,
            "stages": [{"wcet_us": 500, "out_bytes": 64, **placement}]}


def ward(rng):
    """A protected chain on the spares. About twenty fill their lanes, and three programs one's memory."""
    stages = [{"wcet_us": rng.choice([1500, 3000]), "out_bytes": 64, "needs": ["spare"], "memory_mb": 1000,
               "program": f"model-{rng.randrange(4)}"} for _ in range(rng.choice([1, 1, 2]))]
    return {**local_chain(), "stages": stages, "protection": rng.choice(["edge", "full"]),
            **rng.choice([{}, {}, {"rate_hz": 60}, {"survival_us": 60000, "deadline_us": 60000}])}


if __name__ == "__main__":
    print(json.dumps(plant(), indent=1))
