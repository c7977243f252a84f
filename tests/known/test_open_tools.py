"""Open bugs of what-if and restores."""
import json
import time

import harness
from harness import chain, wait_for
from known import demand, expected_failure
from test_agent import ask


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


class Restore(harness.TestCase):
    @expected_failure("N366", by_chance=True)
    def test_a_protected_chain_leaves_an_unreachable_node_that_has_dropped_its_grant(self):
        cluster = self.start(harness.plant(edges=2), controllers=1, agents=5)
        [node] = harness.edge_nodes(cluster.put(chain("a", deadline_us=200_000, protection="edge"), wait="running"))
        cluster.cli("backup", self.folder / "backup")
        cluster.call("DELETE", "/v1/chains/a")
        wait_for(lambda: not cluster.status("a")["grants"], "the grant to drain")
        cluster.delivery()  # every agent answers this, and so has heard of that
        self.assertEqual(ask(cluster.agent(node), json.dumps({"op": "cut"})), "ok")
        cluster.kill(cluster.controller(0))
        harness.run("init", "--data-dir", cluster.controller(0)["data_dir"], "--replace", "--backup",
                    self.folder / "backup")
        cluster.restart(cluster.controller(0))
        wait_for(lambda: cluster.get(f"/v1/nodes/{node}")["condition"] != "healthy", "a verdict")
        before = cluster.delivery()["a"]["on_time"]
        time.sleep(2)
        status = cluster.status("a")
        demand(status["state"] != "running" or cluster.delivery()["a"]["on_time"] > before,
               f"it is running on {harness.edge_nodes(status)}, and no frame comes")
