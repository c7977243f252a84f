"""A station of two cameras and two sinks on a running cluster, each of them in an agent of its own."""
import harness

ENDS = ["cam-1", "cam-2", "plc", "hmi"]
OF_A_BUSY_HOST = {"host_lag", "lost"}


def plant():
    layout = harness.plant()
    layout["nodes"] = [node for node in layout["nodes"] if node["kind"] == "edge" or node["id"].startswith("sw-")]
    layout["links"] = [link for link in layout["links"] if "cell" not in link["id"]]
    for end in ENDS:
        layout["nodes"] += [{"id": end, "kind": "device"}, {"id": f"at-{end}", "kind": "switch"}]
        layout["links"] += [{"id": f"{far}:at-{end}", "a": far, "b": f"at-{end}", "mbps": 1000}
                            for far in (end, "sw-1", "sw-2")]
    return layout


def station(**fields):
    stages = [{"name": camera[-1], "from": [camera], "wcet_us": 1000, "out_bytes": 512} for camera in ENDS[:2]]
    stages += [{"name": "fuse", "from": ["1", "2"], "wcet_us": 200, "out_bytes": 64, "min_inputs": 1}]
    return {"id": "s", "deadline_us": 150_000, "sources": [{"node": camera, "bytes": 4000} for camera in ENDS[:2]],
            "stages": stages, "sinks": [{"node": "plc"}, {"node": "hmi", "deadline_us": 200_000}], **fields}


class LiveGraphs(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.cluster = self.start(plant(), agents=9, metered=True)

    def settled(self, without=()):
        def status_if_settled():
            status = self.cluster.status("s")
            steady = all(grant["phase"] == "active" for grant in status["grants"] + status.get("fallbacks", []))
            return status["state"] == "running" and steady and status.get("without", []) == list(without) and status
        return harness.wait_for(status_if_settled, f"the station to run without {without}")

    def counts_after_results(self, sinks):
        def counts():
            return self.cluster.delivery().get("s", {}).get("sinks", [])
        before = harness.wait_for(lambda: len(now := counts()) == 2 and now, "counts for both sinks")
        harness.wait_for(lambda: all(counts()[sink]["on_time"] > before[sink]["on_time"] + 60 for sink in sinks))
        return counts()

    def assert_no_loss(self, counts):
        self.assertLessEqual({cause for cause, count in counts["missed"].items() if count}, OF_A_BUSY_HOST, counts)
        self.assert_none_lost(self.cluster, counts)

    def test_both_sinks_count_every_cycle_through_a_change_and_a_drain(self):
        self.cluster.put(station())
        self.settled()
        self.counts_after_results([0, 1])
        changed = station()
        changed["stages"][0]["wcet_us"] = 2000
        self.cluster.put(changed)
        self.cluster.cli("drain", harness.edge_nodes(self.settled())[0])
        self.settled()
        for counts in self.counts_after_results([0, 1]):
            self.assert_no_loss(counts)
        row = self.cluster.delivery()["s"]
        self.assertEqual(row["cycles"], row["sinks"][0]["cycles"])
        self.cluster.verify()

    def test_a_lost_camera_or_display_stops_nothing_else_and_comes_back(self):
        self.cluster.put(station())
        self.settled()
        for end in ("cam-1", "hmi"):
            agent = self.cluster.agent(f"at-{end}")
            self.cluster.kill(agent)
            self.settled([end])
            self.counts_after_results([0])
            self.cluster.restart(agent)
            self.settled()
        plc, hmi = self.counts_after_results([0, 1])
        self.assert_no_loss(plc)
        self.assertGreater(hmi["missed"]["lost"], 0)

    def test_a_protected_station_goes_on_without_its_edge_node(self):
        self.cluster.put(station(protection="edge"))
        node = harness.edge_nodes(self.settled())[-1]
        self.counts_after_results([0, 1])
        self.cluster.kill(self.cluster.agent(node))
        harness.wait_for(lambda: node not in harness.edge_nodes(self.settled()), "a grant on another node")
        allowed = self.settled()["gap_us"] // 10_000
        for counts in self.counts_after_results([0, 1]):
            self.assertLessEqual(counts["missed"]["lost"], allowed + self.cluster.stalls.cycles_added_to_gap(), counts)
