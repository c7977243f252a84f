"""Programs that take long to load, cameras that fill most of their link, and edits that need no new grant."""
import json
import time

import harness

STARTUP_US = 3_000_000


def model(name, on, **fields):
    spec = harness.chain(name, on=on, **fields)
    spec["stages"][0].update(program="surface", memory_mb=3000, startup_us=STARTUP_US)
    return spec


class Hardware(harness.TestCase):
    def await_frames(self, cluster, name, frames=60):
        """A miss is counted some time after its deadline, so this lets more frames come first."""
        before = cluster.delivery().get(name, {"on_time": 0})["on_time"]
        harness.wait_for(lambda: cluster.delivery().get(name, {"on_time": 0})["on_time"] >= before + frames, "frames")
        return cluster.delivery()[name]

    def test_a_loaded_program_costs_no_startup(self):
        cluster = self.start()
        began = time.monotonic()
        first = cluster.put(model("first", ["edge-1", "edge-2"]), wait="running")
        self.assertGreater(time.monotonic() - began, STARTUP_US / 1e6)
        node, = harness.edge_nodes(first)
        self.await_frames(cluster, "first")

        cable = next(hop["link"] for hop in first["grants"][0]["hops"] if hop.get("link", "").startswith(node))
        cluster.replay([{"at_ms": 0, "op": "fail", "how": "pause", "links": [cable]}])
        harness.wait_for(lambda: cable not in json.dumps(cluster.status("first")["grants"]), "the repair")
        self.assertEqual(harness.edge_nodes(cluster.status("first")), [node])
        self.assertLess(self.await_frames(cluster, "first")["longest_gap_cycles"], STARTUP_US // 10_000 // 2)

    def test_memory_is_counted_once_for_each_program(self):
        plant = harness.plant(edges=1)
        next(node for node in plant["nodes"] if node["kind"] == "edge")["memory_mb"] = 4000
        cluster = self.start(plant)
        for name in ("a", "b"):
            cluster.put(model(name, None))
        other = model("c", None)
        other["stages"][0]["program"] = "weld"
        reply = cluster.request("PUT", "/v1/chains/c", other)
        self.assertEqual((reply.status, reply.body["reason"]), (409, "no_room"))
        self.assertEqual(reply.body["field"], "stages[0].memory_mb")
        self.assertIn("1000 of the 3000 MB", reply.body["message"])

    def test_a_camera_that_fills_most_of_its_link_is_edited_drained_and_given_a_standby(self):
        cluster = self.start(metered=True)
        spec = harness.chain("big", bytes=650_000, deadline_us=100_000)
        first = cluster.put(spec, wait="running")
        self.await_frames(cluster, "big")

        edited = cluster.put({**spec, "priority": 9, "deadline_us": 120_000, "bytes": 600_000})
        self.assertEqual((edited["state"], edited["grants"]), ("running", first["grants"]))
        self.assertGreater(edited["revision"], first["revision"])

        node, = harness.edge_nodes(first)
        cluster.cli("drain", node)
        self.assertNotIn(node, harness.edge_nodes(cluster.status("big")))

        cluster.put({**spec, "standby": True}, wait="running")
        harness.wait_for(lambda: [grant["phase"] for grant in cluster.status("big")["grants"]] == ["active"] * 2)
        cluster.put(spec)
        harness.wait_for(lambda: len(cluster.status("big")["grants"]) == 1, "the standby to go")
        self.assert_none_lost(cluster, self.await_frames(cluster, "big"))
