"""A plant that is kept full of protected chains, while one part at a time fails. Run this file to print it.

    sw-0 - sw-1 - sw-2 - sw-3 - sw-0        a ring; edge-N hangs on sw-N and on the next switch
     |
    line-1 - line-2 - edge-4                a daisy chain, with no way around it

Each switch has a camera and a PLC. Edge nodes with an even number are twice as fast.
"""
import json

RING = [f"sw-{i}" for i in range(4)]
SWITCHES = [*RING, "line-1", "line-2"]
EDGES = [f"edge-{i}" for i in range(5)]
# The links between agents that some chains can do without.
CABLES = [*zip(RING, RING[1:] + RING), *zip(EDGES, RING), *zip(EDGES, RING[1:] + RING[:1])]


def plant():
    nodes = [{"id": name, "kind": "switch"} for name in SWITCHES]
    nodes += [{"id": name, "kind": "edge", "lanes": 2, "memory_mb": 4000, "jitter": "bounded",
               "labels": ["slow" if i % 2 else "fast"]} for i, name in enumerate(EDGES)]
    cables = [*CABLES, ("line-1", "sw-0"), ("line-2", "line-1"), ("edge-4", "line-2")]
    for switch in SWITCHES:
        nodes += [{"id": f"cam@{switch}", "kind": "device", "jitter": "bounded"},
                  {"id": f"plc@{switch}", "kind": "device"}]
        cables += [(f"cam@{switch}", switch), (f"plc@{switch}", switch)]
    return {"name": "ring", "cycle_us": 10000, "slot_us": 125, "hyperperiod_us": 20000, "clock_error_us": 1,
            "nodes": nodes, "jitter": {"bounded": {"table": [[50, 0.1], [200, 0]]}},
            "links": [{"id": f"{a}.{b}", "a": a, "b": b, "mbps": 1000, "delay_us": 5} for a, b in cables]}


def chain(rng):
    """About fifty fill the edge nodes."""
    def stage():
        wcet_us, program = rng.choice([1000, 2000, 3000]), rng.randrange(6)
        return {"wcet_us": wcet_us, "wcet_us_on": {"fast": wcet_us // 2}, "out_bytes": rng.choice([64, 2000]),
                "program": f"model-{program}", "memory_mb": 500 + 100 * program}

    return {"source": f"cam@{rng.choice(SWITCHES)}", "sink": f"plc@{rng.choice(SWITCHES)}",
            "bytes": rng.choice([500, 4000, 12000]), "deadline_us": rng.choice([30000, 50000, 100000]),
            "stages": [stage() for _ in range(rng.choice([0, 1, 1, 1, 2, 3]))], "priority": rng.randrange(10),
            "protection": rng.choice(["full", "full", "full", "edge", "edge", "none"]),
            **rng.choice([{}, {}, {}, {"period_us": 20000}, {"rate_hz": 60}, {"rate_hz": 29.97}])}


if __name__ == "__main__":
    print(json.dumps(plant(), indent=1))
