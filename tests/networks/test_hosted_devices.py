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

    def test_w1_status_names_a_device_that_nobody_watches(self):
        harness.wait_for(lambda: "mute" in self.cluster.cli("status", check=False).stdout, "status to name it")
        self.assertEqual(self.cluster.get("/v1/nodes/mute")["condition"], "unwatched")
        self.assertNotIn("mute", str(self.cluster.get("/v1/cluster")["attention"]))
        self.assertEqual(self.cluster.get("/v1/nodes/cam")["condition"], "healthy")
        self.assertEqual(self.state("mute"), "running")
        self.bed.shell("mute", "echo 0 > /proc/sys/net/ipv4/icmp_echo_ignore_all")
        harness.wait_for(lambda: self.cluster.get("/v1/nodes/mute")["condition"] == "healthy", "its answers to count")


def device(name):
    return {"id": name, "kind": "device", "host": ["edge-1"]}


class PingSocket(BedTest):
    def await_trust(self, devices):
        harness.wait_for(lambda: (self.folder / "edge-1.log").read_text().count("answers pings") == devices,
                         "edge-1 to trust its devices")

    def test_n1621_an_agent_pings_once_it_is_allowed_to(self):
        bed = self.build(ring(3, [(edge(1), 1), (edge(2), 2), (device("plc"), 3)]))
        bed.shell("edge-1", "echo 1 0 > /proc/sys/net/ipv4/ping_group_range")
        start = bed.start
        bed.start = lambda machine, *command, **options: start(
            machine, "setpriv", "--bounding-set=-net_raw", "--inh-caps=-net_raw", *command, **options)
        Cluster(bed, self.folder, controllers=1).up()
        harness.wait_for(lambda: "devices_unwatched" in (self.folder / "edge-1.log").read_text(), "the warning")
        bed.shell("edge-1", "echo 0 0 > /proc/sys/net/ipv4/ping_group_range")
        self.await_trust(1)

    def test_n1619_pings_that_wait_for_dead_devices_hold_up_no_others(self):
        dead = [f"far-{number}" for number in range(8)]
        bed = self.build(ring(3, [(edge(1), 1), (edge(2), 2), *((device(name), 1) for name in ["plc", *dead])]))
        cluster = Cluster(bed, self.folder, controllers=1).up()
        self.await_trust(9)
        for name in dead:
            bed.cut(f"to-{name}")
            # As with `--pin routes`, the host has to ask for the address, and keeps the pings meanwhile.
            bed.shell("edge-1", f"ip neighbour flush to {bed.address(name)} nud all")
        until = time.monotonic() + 6
        while time.monotonic() < until:
            self.assertEqual(cluster.get("/v1/nodes/plc")["condition"], "healthy")
            time.sleep(0.05)
        self.assertEqual(cluster.get("/v1/nodes/far-0")["condition"], "failed")
