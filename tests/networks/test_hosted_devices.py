"""Hosts ping their devices across Linux bridges, and so notice when one of them dies."""
import json
import time

from rings import BedTest, edge, harness, ring

from bed import Cluster

HOSTS = ["edge-1", "edge-2"]


class HostedDevices(BedTest):
    def setUp(self):
        super().setUp()
        devices = [({"id": name, "kind": "device", "host": HOSTS}, 3) for name in ("cam", "plc", "mute")]
        self.bed = self.build(ring(3, [(edge(1), 1), (edge(2), 2), *devices]))
        self.bed.shell("mute", "echo 1 > /proc/sys/net/ipv4/icmp_echo_ignore_all")
        self.bed.shell("edge-1", "echo 1 0 > /proc/sys/net/ipv4/ping_group_range")  # so it needs a raw socket
        self.cluster = Cluster(self.bed, self.folder, controllers=1).up()
        self.cluster.cli("apply", "-f", "-", given=json.dumps([
            {"id": source, "source": source, "sink": "plc", "deadline_us": 90_000, "bytes": 1_000, "stages": [],
             "readmit": True} for source in ("cam", "mute")]))
        for host in HOSTS:
            harness.wait_for(lambda: (self.folder / f"{host}.log").read_text().count("answers pings") == 2,
                             f"{host} to trust its devices")

    def state(self, chain):
        return self.cluster.get(f"/v1/chains/{chain}")["state"]

    def test_a_cut_cable_revokes_the_chain_of_its_device_and_one_that_never_answers_runs_on(self):
        began = time.monotonic()
        self.bed.cut("to-cam")
        harness.wait_for(lambda: self.state("cam") == "revoked", "the revocation")
        self.assertLess(time.monotonic() - began, 2)
        self.assertEqual(self.cluster.get("/v1/nodes/cam")["condition"], "failed")
        self.assertEqual(self.state("mute"), "running")
        self.bed.restore("to-cam")
        harness.wait_for(lambda: self.state("cam") == "running", "the chain to be admitted again")
