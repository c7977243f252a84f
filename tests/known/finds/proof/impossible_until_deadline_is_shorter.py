"""A graph with a standby on passive switches is refused as `impossible` on the empty plant. With a shorter deadline it
is admitted, on sound grants. With --control it asks for the shorter deadline at once."""
import lib
import lib_check

PLANT = {
    "name": "t",
    "cycle_us": 20000,
    "slot_us": 50,
    "jitter": {"fw": {"table": [[10, 0]]}, "tab": {"table": [[50, 0.5], [400, 0.01], [500, 0]]}},
    "mtu": 4000,
}
PLANT["nodes"] = [
    {"id": "s0", "kind": "switch", "passive": True, "buffer_bytes": 32000},
    {"id": "s1", "kind": "switch", "passive": True, "buffer_bytes": 1500000},
    {"id": "s2", "kind": "switch", "passive": True, "buffer_bytes": 32000},
    {"id": "s3", "kind": "switch", "passive": True, "buffer_bytes": 60000},
    {"id": "e0", "kind": "edge", "lanes": 4},
    {"id": "e1", "kind": "edge", "lanes": 1, "jitter": "fw"},
    {"id": "e2", "kind": "edge", "lanes": 1, "labels": ["gpu"]},
    {"id": "d1", "kind": "device"},
    {"id": "d5", "kind": "device", "host": ["e0"]},
]
PLANT["links"] = [
    {"id": "l0", "a": "s0", "b": "s1", "mbps": 1000},
    {"id": "l1", "a": "s1", "b": "s2", "mbps": 10000, "jitter": "tab"},
    {"id": "l2", "a": "s1", "b": "s3", "mbps": 10},
    {"id": "l4", "a": "s1", "b": "s3", "mbps": 1000, "jitter": "fw"},
    {"id": "l5", "a": "s0", "b": "s3", "mbps": 10},
    {"id": "l7", "a": "s2", "b": "s3", "mbps": 1000},
    {"id": "l8", "a": "s3", "b": "e0", "mbps": 10000, "jitter": "fw"},
    {"id": "l9", "a": "s0", "b": "e1", "mbps": 100, "jitter": "tab"},
    {"id": "l10", "a": "s3", "b": "e1", "mbps": 10, "delay_us": 700, "reservable": 0.3, "other_bytes": 0},
    {"id": "l11", "a": "s1", "b": "e2", "mbps": 33.3, "delay_us": 50},
    {"id": "l12", "a": "s2", "b": "e2", "mbps": 1000, "reservable": 0.75},
    {"id": "l15", "a": "d1", "b": "s3", "mbps": 100},
    {"id": "l19", "a": "d5", "b": "s2", "mbps": 1000},
]
SPEC = {
    "id": "x",
    "deadline_us": 20000,
    "attached": True,
    "sources": [{"node": "d1", "bytes": 24000}],
    "sinks": [{"node": "d1"}, {"node": "d5", "deadline_us": 15000}],
    "standby": True,
}
SPEC["stages"] = [
    {"wcet_us": [900], "out_bytes": 1500, "program": "b2", "name": "t0"},
    {"wcet_us": [2000], "out_bytes": 512, "program": "b1", "wcet_us_on": {"gpu": 200}, "name": "t1"},
    {"wcet_us": [2000], "out_bytes": 0, "program": "b1", "name": "t2"},
    {"wcet_us": 500, "out_bytes": 512, "program": "p", "name": "t3"},
]


def test():
    ledger = lib.schedule(PLANT, {**SPEC, "deadline_us": 18000})[1]
    lib.need(ledger["chains"] and not lib_check.check(PLANT, ledger), "the shorter deadline has no sound grants")
    refusals = lib.schedule(PLANT, {**SPEC, "deadline_us": 18000 if lib.CONTROL else 20000})[0]["refusals"]
    return (
        any(one["reason"] == "impossible" for one in refusals),
        f"18 ms is admitted; refusals of the deadline that was asked for: {refusals}",
    )


lib.main(test)
