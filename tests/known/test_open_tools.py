"""Open bugs of what-if."""
import harness
from known import demand, expected_failure


class WhatIf(harness.TestCase):
    @expected_failure("N303")
    def test_no_room_is_blamed_if_two_sinks_need_their_stage_on_different_nodes(self):
        sides = {"left": ["cam", "plc-1", "edge-1", "both"], "right": ["left", "plc-2", "edge-2", "both"]}
        kinds = {"switch": sides, "device": ["cam", "plc-1", "plc-2"]}
        nodes = [{"id": name, "kind": kind} for kind, names in kinds.items() for name in names]
        nodes += [{"id": name, "kind": "edge", "lanes": 4} for name in ("edge-1", "edge-2", "both")]
        links = [{"id": f"{a}:{b}", "a": a, "b": b, "mbps": 1000} for b, names in sides.items() for a in names]
        cluster = self.start(harness.plant(nodes=nodes, links=links), controllers=1, agents=1, traffic=0)
        stages = [{"wcet_us": 100, "out_bytes": 10, "on": on} for on in (["both"], ["edge-1", "edge-2"])]
        cluster.put({"id": "g", "deadline_us": 100_000, "source": "cam", "bytes": 10, "stages": stages,
                     "sinks": [{"node": "plc-1"}, {"node": "plc-2"}]}, wait="running")
        [graph] = cluster.cli_json("what-if", "left:right", expect=None)["reduced"]
        demand(graph["unavoidable"], "it blames room or time")
