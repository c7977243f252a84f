"""`schedule --strategy proven-guards` is given an attached chain that is too much for an agent's carry_mbps.
It dies of a failed check instead of refusing the chain. With --control it gets the default strategy."""
import lib


def test():
    plant = lib.cell(jitter=100)
    lib.part(plant, "sw-1")["carry_mbps"] = 100
    graph = {
        "id": "strip",
        "deadline_us": 90000,
        "attached": True,
        "sinks": [{"node": "plc-1"}],
        "sources": [{"node": "cam-1", "bytes": 400000}],
        "stages": [
            {"program": "v1", "wcet_us": 1500, "out_bytes": 400000, "on": [edge]} for edge in ("edge-1", "edge-2")
        ],
    }
    try:
        report = lib.schedule(plant, graph, options=["--strategy", "ladders" if lib.CONTROL else "proven-guards"])[0]
    except lib.SetUp as error:
        return "exits with -" in str(error), str(error)
    return False, f"it exits with 0, and refuses {report['refused_by_reason']}"


lib.main(test)
