"""Real frames cross Linux bridges with finite queues. Lateness is the machine's, and bench/bridges.py measures it."""
import socket
from pathlib import Path

import running_ring
from rings import SMALL_CLASS, BedTest, harness
from running_ring import SERVERS, checked_program

STALL_US, DEADLINE_US = 40_000, 1_500_000


class FramesOnBridges(BedTest):
    def setUp(self):
        super().setUp()
        self.bed = self.build(running_ring.plant(STALL_US))

    def run_chains(self):
        self.ring = running_ring.RunningRing(self.bed, self.folder).up().run_chains(DEADLINE_US)

    def check_frames(self):
        self.assertEqual(self.bed.drops(), {})
        for chain in SERVERS:
            heard = self.ring.heard(chain)
            self.assertTrue(all(line["intact"] for line in heard))
            instances = [line["instance"] for line in heard]
            self.assertEqual(instances, sorted(set(instances)))

    def grants_of(self, chains):
        return {chain: [grant["id"] for grant in self.ring.status(chain)["grants"]] for chain in chains}

    def test_a_flood_of_150_percent_costs_no_reserved_packet_even_if_it_carries_the_mark(self):
        self.run_chains()
        grants, before = self.grants_of(SERVERS), self.bed.queues()["sw-3", "to-edge-1"]["packets"]
        floods = [self.bed.flood(switch, "edge-1", 150, harness.PATIENCE_S, dscp)
                  for switch, dscp in [("sw-1", 0), ("sw-3", 46)]]
        harness.wait_for(lambda: {"sw-1", "sw-3"} <= {node for node, _ in self.bed.drops("ordinary")}, "full queues")
        self.ring.await_results(SERVERS, 20)
        self.assertEqual([flood.poll() for flood in floods], [None, None])
        self.assertGreater(self.bed.queues()["sw-3", "to-edge-1"]["packets"] - before, 1_500)
        self.assertEqual(self.grants_of(SERVERS), grants)
        self.check_frames()

    def test_agents_keep_their_cores_awake_to_send_and_to_take_paced_frames(self):
        self.run_chains()
        for host in ("cam-a", "plc-a"):
            threads = Path(f"/proc/{self.ring.processes[host][0].pid}/task").glob("*/comm")
            self.assertIn("keep-awake\n", [thread.read_text() for thread in threads], host)

    def test_the_same_frames_overflow_a_queue_if_nobody_paces_them(self):
        cameras = []
        for chain, server in SERVERS.items():
            with self.bed.inside(f"cam-{chain}"):
                cameras.append((self.enterContext(socket.socket(type=socket.SOCK_DGRAM)), self.bed.address(server)))
            cameras[-1][0].setsockopt(socket.IPPROTO_IP, socket.IP_TOS, 46 << 2)
            cameras[-1][0].setsockopt(socket.SOL_SOCKET, 32, 1 << 20)  # SO_SNDBUFFORCE
        for _ in range(5):
            for _ in range(checked_program.FRAME_BYTES // 1346):  # as many packets as an agent makes of a frame
                for camera, address in cameras:
                    camera.sendto(bytes(1472), (address, 9))
            harness.wait_for(lambda: not any(queue["qlen"] for queue in self.bed.queues().values()), "empty queues")
        self.assertTrue(self.bed.drops())
        self.assertLessEqual({node for node, _ in self.bed.drops()}, set(self.bed.named("switch")))

    def survive(self, harm, links, part, revoked=()):
        hit = [chain for chain in SERVERS if self.ring.links_of(chain) & links]
        spared = self.grants_of(set(SERVERS) - set(hit))
        self.assertTrue(hit)
        harm(part)
        for chain in hit:
            state = "revoked" if chain in revoked else "running"
            harness.wait_for(
                lambda: self.ring.status(chain)["state"] == state and not self.ring.links_of(chain) & links,
                f"{chain} to be {state} without {part}")
        harness.wait_for(lambda: part in self.ring.cli("status", check=False).stdout, f"status to name {part}")
        self.ring.await_results(set(SERVERS) - set(revoked))
        self.assertEqual(self.grants_of(spared), spared)
        self.check_frames()

    def test_chains_go_around_a_cut(self):
        self.run_chains()
        trunk, = self.ring.links_of("a") & {"r2", "r3"}
        self.survive(self.bed.cut, {trunk}, trunk)

    def test_chains_go_around_a_dead_switch_or_are_revoked(self):
        self.run_chains()
        if "r1" in self.ring.links_of("a") | self.ring.links_of("b"):
            self.survive(self.bed.power_off, {"r1", "r2"}, "sw-2")
            self.bed.restore("sw-2")
            self.ring.await_healthy()
        self.survive(self.bed.power_off, {"r3", "r4"}, "sw-4", revoked={"c"})


class TwoClasses(BedTest):
    def test_a_loop_goes_in_the_small_class_beside_pictures_and_a_flood_that_carries_its_mark(self):
        bed = self.build(running_ring.plant(STALL_US) | SMALL_CLASS)
        ring = running_ring.RunningRing(bed, self.folder).up().run_chains(DEADLINE_US)
        # Linux gives its own ICMP errors this mark, and sends some while the agents start.
        at_start = bed.queues("small")["sw-3", "to-edge-1"]["packets"]
        ring.await_results(SERVERS, 10)
        self.assertEqual(bed.queues("small")["sw-3", "to-edge-1"]["packets"], at_start)
        ring.run_loop(running_ring.PERIOD_US, DEADLINE_US)
        chains = [*SERVERS, "loop"]
        grants = {chain: ring.status(chain)["grants"] for chain in chains}
        self.assertEqual({chain: grants[chain][0]["hops"][0].get("class") for chain in chains},
                         {**dict.fromkeys(SERVERS), "loop": "small"})
        for switch, dscp in ("sw-1", 0), ("sw-3", 48):
            bed.flood(switch, "edge-1", 150, harness.PATIENCE_S, dscp)
        harness.wait_for(lambda: {"sw-1", "sw-3"} <= {node for node, _ in bed.drops("ordinary")}, "full queues")
        ring.await_results(chains, 30)
        small = bed.queues("small")["sw-3", "to-edge-1"]
        self.assertGreaterEqual(small["packets"], at_start + 30)
        self.assertLess(small["bytes"] / small["packets"], 600)  # so none is of a picture or of the flood
        self.assertEqual((bed.drops("small"), bed.drops()), ({}, {}))
        for chain in chains:
            self.assertEqual([grant["id"] for grant in ring.status(chain)["grants"]], [grants[chain][0]["id"]])
            self.assertTrue(all(line["intact"] for line in ring.heard(chain)))
