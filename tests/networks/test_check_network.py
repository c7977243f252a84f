"""`check-network` passes a sound network, and names the part that is wrong in a faulty one."""
import json
import socket
import subprocess

from rings import QUEUE_BYTES, BedTest, harness, three_servers, two_classes


class CheckNetwork(BedTest):
    def run_check(self, bed, *options, joining=None, expect=None):
        office, certs = bed.management_address("office"), self.folder / "certs"
        harness.run("certs", "--dir", certs, "--controllers", office, "--plant", bed.plant)
        hosts = [bed.start(host, harness.BINARY, "check-network", "--join", office,
                           "--credentials", certs / f"agent-{host}", stdout=subprocess.DEVNULL)
                 for host in joining or bed.named("host")]
        with bed.inside("office"):
            done = harness.run("check-network", bed.plant, "--credentials", certs / "controller-0", *options,
                               expect=expect)
        if expect is None:
            self.assertEqual([host.wait(harness.PATIENCE_S) for host in hosts], [0] * len(hosts), done.stderr)
        return done

    def check(self, bed, *options, **more):
        done = self.run_check(bed, *options, "-o", "json", **more)
        report = json.loads(done.stdout)
        self.assertEqual(done.returncode, 1 if report["faults"] else 0)
        return report

    def flood(self, bed, *links):
        if harness.SANITIZED:
            self.skipTest("a sanitizer slows the senders down")
        report = self.check(bed, "--flood", *(["--links", *links] if links else []))
        if any(doubt["kind"] == "speed" for doubt in report["unchecked"]):
            self.skipTest("this machine is too busy to overload a port")
        return report

    def assert_faults(self, report, *expected):
        self.assertEqual([(fault["kind"], set(fault["parts"])) for fault in report["faults"]], list(expected), report)

    def test_a_sound_network_passes_and_is_flooded_only_on_request(self):
        bed = self.build(three_servers())
        self.assertEqual(self.check(bed), {"ways": 16, "ports": [], "faults": [], "unchecked": []})
        for kind in ("reserved", "ordinary"):
            self.assertLess(max(queue["packets"] for queue in bed.queues(kind).values()), 40)
        report = self.flood(bed)
        self.assert_faults(report)
        self.assertCountEqual([doubt["parts"][1] for doubt in report["unchecked"]], ["to-cam-1", "to-cam-2"])
        queues = [port["queue_bytes"] for port in report["ports"] if port["node"] in bed.named("switch")]
        self.assertEqual((len(report["ports"]), len(queues)), (12, 9))
        self.assertAlmostEqual(min(queues), QUEUE_BYTES, delta=QUEUE_BYTES / 5)
        for bystander in ("cam-1", "pc@sw-1", "pc@sw-2", "pc@sw-3"):
            card, = json.loads(bed.shell(bystander, "ip -json -statistics link show type veth"))
            self.assertLess(card["stats64"]["rx"]["packets"], 40, bystander)

    def test_swapped_cables_are_named(self):
        for pin, *plugs in [("macs", ("sw-1", "r1"), ("sw-1", "r3")),
                            ("routes", ("sw-2", "r1"), ("sw-2", "r2")),
                            ("macs", ("sw-1", "to-cam-1"), ("sw-1", "to-cam-2")),
                            ("macs", ("sw-1", "to-cam-1"), ("sw-3", "to-edge-3"))]:
            with self.subTest(plugs=plugs):
                report = self.check(self.build(three_servers(), pin=pin, swapped=plugs), "--flood")
                self.assert_faults(report, ("cabling", {*plugs[0], *plugs[1]}))
                self.assertEqual(report["ports"], [])

    def test_a_cut_a_lost_mark_a_small_mtu_a_wrong_entry_and_a_missing_address_are_named(self):
        bed = self.build(three_servers())
        bed.cut("r2")
        self.assert_faults(self.check(bed), ("cabling", {"r2"}))
        bed.restore("r2")
        for node, mistake, fault in [
                ("sw-2", "nft insert rule bridge hollowmere marks iifname r1 ip dscp set 0", ("mark", {"sw-2", "r1"})),
                ("edge-2", "ip address delete 198.18.1.12/24 dev hm0t1", ("address", {"edge-2", "to-edge-2"}))]:
            bed.shell(node, mistake)
            self.assert_faults(self.check(bed), fault)
            bed.build()
        bed.shell("sw-3", "ip link set dev r2 mtu 1400")
        self.assert_faults(self.check(bed), ("mtu", {"sw-3", "r2"}), ("mtu", {"sw-2", "r2"}))
        bed.build()
        bed.shell("sw-2", "bridge fdb replace 02:48:c6:12:01:0c dev to-pc master static sticky")
        fault, = self.check(bed)["faults"]
        self.assertRegex(fault["message"], "settings for 198.18.1.12 in .*sw-2")
        bed.build()
        self.assert_faults(self.check(bed))

    def test_an_unmarked_camera_unmarked_keep_alives_and_a_cable_that_works_one_way_are_named(self):
        bed = self.build(three_servers())
        for node, link, rule, kind in [("sw-1", "to-cam-2", "accept", "mark"),
                                       ("sw-3", "to-edge-3", "ip dscp 32 ip dscp set 0", "mark"),
                                       ("sw-2", "r1", "drop", "cabling")]:
            with self.subTest(link=link):
                bed.build()
                bed.shell(node, f"nft insert rule bridge hollowmere marks iifname {link} {rule}")
                self.assert_faults(self.check(bed), (kind, {node, link}))

    def test_n1695_a_wrong_mark_for_a_camera_is_named(self):
        bed = self.build(three_servers())
        bed.shell("sw-1", "nft insert rule bridge hollowmere marks iifname to-cam-2 ip dscp set 26 accept")
        self.assert_faults(self.check(bed), ("mark", {"sw-1", "to-cam-2"}))

    def test_a_missing_priority_is_named(self):
        bed = self.build(three_servers())
        for node, port in [("sw-2", "r2"), ("edge-3", "eth1")]:
            bed.shell(node, f"tc filter delete dev {port} parent 2:\n"
                            f"tc qdisc replace dev {port} parent 2:3 handle 23: bfifo limit {QUEUE_BYTES}")
        self.assert_faults(self.flood(bed, "r2", "to-edge-3"),
                           ("priority", {"sw-2", "r2"}), ("priority", {"edge-3", "to-edge-3"}))

    def test_keep_alives_in_the_wrong_class_are_named(self):
        bed = self.build(three_servers())
        for switch, queue in [("sw-2", 1), ("sw-3", 3)]:
            bed.shell(switch, "tc filter delete dev r2 parent 2:\n" + "\n".join(
                f"tc filter add dev r2 parent 2: protocol ip u32 match ip dsfield {dscp << 2:#x} 0xfc flowid 2:{to}"
                for dscp, to in [(46, 1), (32, queue)]))
        report = self.flood(bed, "r2")
        self.assert_faults(report, ("priority", {"sw-2", "r2"}), ("priority", {"sw-3", "r2"}))
        self.assertIn("reserved packets no strict priority over keep-alives", report["faults"][0]["message"])
        self.assertIn("keep-alives no strict priority over ordinary", report["faults"][1]["message"])

    def test_a_lost_small_mark_and_a_device_in_the_wrong_class_are_named(self):
        bed = self.build(two_classes())
        self.assertEqual(self.check(bed), {"ways": 16, "ports": [], "faults": [], "unchecked": []})
        for node, link, rule in [("sw-2", "r1", "ip dscp 48 ip dscp set 0"),
                                 ("sw-1", "to-cam-1", "ip protocol tcp ip dscp set 48 accept"),
                                 ("sw-1", "to-cam-2", "ip protocol tcp ip dscp set 46 accept")]:
            with self.subTest(link=link):
                bed.build()
                bed.shell(node, f"nft insert rule bridge hollowmere marks iifname {link} {rule}")
                self.assert_faults(self.check(bed), ("mark", {node, link}))
        bed.build()
        bed.shell("sw-1", "nft insert rule bridge hollowmere marks iifname to-cam-2 ip protocol tcp drop")
        report = self.check(bed)
        self.assert_faults(report)
        self.assertEqual([doubt["parts"] for doubt in report["unchecked"]], [["sw-1", "to-cam-2"]])

    def test_a_small_class_without_its_own_queue_or_with_too_small_a_one_is_named(self):
        bed = self.build(two_classes())
        self.assert_faults(self.flood(bed, "r2"))
        bed.shell("sw-2", "tc filter delete dev r2 parent 2:\n" + "\n".join(
            f"tc filter add dev r2 parent 2: protocol ip u32 match ip dsfield {dscp << 2:#x} 0xfc flowid 2:{to}"
            for dscp, to in [(48, 1), (46, 1), (32, 2)]))
        bed.shell("sw-3", f"tc qdisc replace dev r2 parent 2:5 handle 25: bfifo limit {QUEUE_BYTES // 2}")
        report = self.flood(bed, "r2")
        self.assert_faults(report, ("priority", {"sw-2", "r2"}), ("queue", {"sw-3", "r2"}))
        self.assertIn("small packets no strict priority over large", report["faults"][0]["message"])
        self.assertIn("queue for small packets", report["faults"][1]["message"])

    def test_too_small_a_queue_is_named(self):
        bed = self.build(three_servers())
        bed.shell("sw-3", f"tc qdisc replace dev to-edge-3 parent 2:1 handle 21: bfifo limit {QUEUE_BYTES // 2}")
        self.assert_faults(self.flood(bed, "r2", "to-edge-3"), ("queue", {"sw-3", "to-edge-3"}))

    def test_a_slow_link_is_named(self):
        bed = self.build(three_servers())
        bed.shell("sw-1", "tc qdisc change dev r1 root handle 1: tbf rate 10mbit burst 3084 limit 62500")
        self.assert_faults(self.flood(bed, "r1"), ("speed", {"sw-1", "r1"}))

    def test_n1696_a_port_that_passes_less_than_can_be_booked_is_named(self):
        bed = self.build(three_servers())
        bed.shell("sw-1", "tc qdisc change dev r1 root handle 1: tbf rate 78mbit burst 3084 limit 62500")
        self.assert_faults(self.flood(bed, "r1"), ("speed", {"sw-1", "r1"}))

    def test_n1657_a_stray_agent_does_not_end_the_check(self):
        bed = self.build(three_servers())
        office, certs = bed.management_address("office"), self.folder / "certs"
        harness.run("certs", "--dir", certs, "--controllers", office, "--plant", bed.plant)
        bed.start("edge-3", harness.BINARY, "agent", "--controllers", f"{office}:7405", "--nodes", "edge-3",
                  "--credentials", certs / "agent-edge-3", cwd=self.folder, stderr=subprocess.DEVNULL)
        self.assertRegex(self.run_check(bed, "--wait", "4s", joining=["edge-1"], expect=5).stderr,
                         "not joined: edge-2, edge-3")

    def test_a_way_that_arrives_by_the_wrong_links_shows_in_a_flood(self):
        bed = self.build(three_servers())
        entry, = (entry for entry in bed.ports["sw-1", "r3"]["entries"] if entry["node"] == "edge-2")
        bed.shell("sw-1", f"bridge fdb replace {entry['mac']} dev r1 master static sticky")
        fault, = self.flood(bed, "r3")["faults"]
        self.assertEqual(fault["parts"], ["sw-1", "r3"])
        self.assertIn("elsewhere", fault["message"])

    def test_it_keeps_to_the_hosts_and_the_time_that_it_is_given(self):
        bed = self.build(three_servers())
        two = ["edge-1", "edge-2"]
        self.assertRegex(self.run_check(bed, "--wait", "1s", joining=two, expect=5).stderr, "not joined: .*edge-3")
        report = self.check(bed, "--nodes", "edge-1,edge-2", "--flood", joining=two)
        self.assertEqual(report["ways"], 8)
        self.assertEqual(bed.queues()["sw-3", "to-edge-3"]["packets"], 0)
        report = self.check(bed, "--flood", "--flood-limit", "200ms")
        self.assertEqual(len(report["ports"]), 1)
        self.assertIn("--flood-limit", report["unchecked"][-1]["message"])

    def test_it_does_not_start_beside_an_agent(self):
        bed = self.build(three_servers())
        with bed.inside("edge-2"):
            self.enterContext(socket.socket(type=socket.SOCK_DGRAM)).bind(("", 7403))
        self.assertRegex(self.run_check(bed, "--flood", expect=5).stderr, "edge-2: .*Stop its agent")
        self.assertFalse(any(queue["packets"] for queue in bed.queues().values()))
