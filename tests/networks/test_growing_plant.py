"""The steps of docs/operations.md for a plant that grows, behind firewalls that open only the ports listed there."""
import json

import running_ring
from rings import BedTest, edge, harness, linux_burst
from running_ring import SERVERS


class GrowingPlant(BedTest):
    def setUp(self):
        super().setUp()
        self.plant = running_ring.plant(40_000)
        self.bed = self.build(self.plant)
        self.ring = running_ring.RunningRing(self.bed, self.folder)
        self.close_ports()
        self.ring.up().run_chains(1_500_000)
        self.hops = self.hops_of_chains()

    def close_ports(self):
        for machine in self.ring.controllers + self.bed.named("host"):
            ports = "tcp dport { 7401, 7402 }" if machine in self.ring.controllers else "udp dport { 7403, 7404 }"
            self.bed.shell(machine, "nft 'table ip firewall { chain in { type filter hook input priority 0; "
                                    f"policy drop; {ports} accept; tcp flags & (syn | ack) != syn accept; }}; }}'")

    def hops_of_chains(self):
        return {chain: [grant["hops"] for grant in self.ring.status(chain)["grants"]] for chain in SERVERS}

    def keys(self):
        return {(path, path.read_text()) for path in self.ring.certs.glob("*/key.pem")}

    def test_adding_a_server(self):
        self.plant["nodes"].append(edge(3, jitter="host"))
        self.plant["links"].append({"id": "new", "a": "sw-2", "b": "edge-3", "mbps": 100, "address": "198.18.0.99/24",
                                    "other_bytes": linux_burst(100)})
        self.write("plant.json", self.plant)
        keys = self.keys()
        self.ring.certify()
        self.assertLess(keys, self.keys())
        self.bed.build()
        self.close_ports()
        self.ring.cli("plant", "-f", self.bed.plant)
        self.ring.start_agent("edge-3")
        self.ring.program("edge-3", "stage", "reverse")
        self.ring.await_healthy()
        self.ring.await_results(SERVERS)
        self.assertEqual(self.hops_of_chains(), self.hops)

        spec = self.ring.status("c")["spec"]
        spec["stages"][0]["on"] = ["edge-3"]
        harness.wait_for(lambda: self.ring.cli("apply", "-f", "-", given=json.dumps(spec), check=False).returncode == 0,
                         "a chain to run on the new server")
        self.ring.await_results(SERVERS)
        self.assertGreater(self.bed.queues()["sw-2", "new"]["packets"], 50)
        self.assertEqual(self.bed.drops(), {})

    def test_going_to_five_controllers(self):
        three, keys = list(self.ring.controllers), self.keys()
        self.ring.cli("backup", self.folder / "plant.backup")
        self.ring.add_controllers(2)
        self.assertLess(keys, self.keys())
        self.close_ports()
        for controller in three:
            self.ring.kill(controller)
        self.ring.await_results(SERVERS)
        self.ring.cli("init", "--data-dir", self.folder / three[1], "--backup", self.folder / "plant.backup",
                      "--replace")
        self.ring.start_controllers()
        self.ring.await_healthy()
        self.assertEqual(len(self.ring.get("/v1/cluster")["controllers"]), 5)
        self.ring.await_results(SERVERS)
        self.assertEqual(self.hops_of_chains(), self.hops)
        for controller in three[1:]:
            self.ring.kill(controller)
        self.ring.cli("retire", "c")
        self.ring.await_results("ab")
