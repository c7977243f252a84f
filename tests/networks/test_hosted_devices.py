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

    def admit_from_plc(self, cluster, name, **fields):
        cluster.cli("apply", "-f", "-", given=json.dumps(
            {"id": name, "source": "plc", "sink": "plc", "deadline_us": 90_000, "bytes": 1_000, "stages": [],
             **fields}))

    def limit_pings(self, bed, rate):
        bed.shell("plc", "nft 'table ip guard { chain in { type filter hook input priority 0; "
                         f"icmp type echo-request limit rate over {rate} packets drop; }}; }}'")

    def test_n1620_a_plc_that_limits_pings_keeps_its_chain_and_takes_another(self):
        bed = self.build(ring(3, [(edge(1), 1), (edge(2), 2), (device("plc"), 1)]))
        cluster = Cluster(bed, self.folder, controllers=1).up()
        self.await_trust(1)
        self.admit_from_plc(cluster, "first")
        self.limit_pings(bed, "1/second burst 1")
        time.sleep(8)
        self.assertEqual(cluster.get("/v1/chains/first")["state"], "running")
        self.admit_from_plc(cluster, "second")

    def test_n2143_knocks_and_their_answers_are_not_reserved(self):
        bed = self.build(ring(3, [(edge(1), 1), (edge(2), 2), (device("plc"), 1)]))
        Cluster(bed, self.folder, controllers=1).up()
        self.await_trust(1)
        self.limit_pings(bed, "10/second burst 1")
        time.sleep(1)
        self.assertEqual([bed.queues()["sw-1", port]["packets"] for port in ("to-plc", "to-edge-1")], [0, 0])

    def test_w1_a_host_that_restarts_misses_a_plc_that_has_been_switched_off_meanwhile(self):
        bed = self.build(ring(3, [(edge(1), 1), (edge(2), 2), (device("plc"), 1)]))
        cluster = Cluster(bed, self.folder, controllers=1).up()
        cluster.kill("edge-1")
        cluster.start_agent("edge-1", "--data-dir", self.folder / "edge-1")
        harness.wait_for((self.folder / "edge-1/watched-devices").exists, "the host to save that it watches the PLC")
        self.admit_from_plc(cluster, "c", readmit=True)
        cluster.kill("edge-1")
        bed.cut("to-plc")
        cluster.start_agent("edge-1", "--data-dir", self.folder / "edge-1")
        time.sleep(1.5)  # for any verdict on the host's own absence to end
        harness.wait_for(lambda: [cluster.get(f"/v1/nodes/{node}")["condition"] for node in ("edge-1", "plc")]
                         == ["healthy", "failed"], "the PLC to be missed")
        harness.wait_for(lambda: cluster.get("/v1/chains/c")["state"] == "revoked", "its chain to be revoked")
        bed.restore("to-plc")
        harness.wait_for(lambda: cluster.get("/v1/chains/c")["state"] == "running", "its chain to come back")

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
