"""What `export --switches` writes, and what Linux does when it is set up with that."""
import contextlib
import itertools
import json
import shutil
import socket
import struct
import sys
from pathlib import Path

from rings import BedTest, edge, harness, linux_burst, ring, three_servers, two_classes

sys.path.append(str(Path(__file__).parents[1] / "known"))

from known import demand, expected_failure  # noqa: E402

MARK = 46 << 2


class SetUpNetworks(BedTest):
    def send(self, bed, sender, source, receiver, destination, tos=0, patience=harness.PATIENCE_S):
        """The type of service with which a packet arrives, or None."""
        with bed.inside(receiver):
            near = socket.socket(type=socket.SOCK_DGRAM)
        with near, bed.inside(sender), socket.socket(type=socket.SOCK_DGRAM) as far, contextlib.suppress(TimeoutError):
            near.bind((destination, 0))
            near.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
            near.settimeout(patience)
            far.bind((source, 0))
            far.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, tos)
            far.sendto(b"x", near.getsockname())
            return near.recvmsg(1, 64)[1][0][2][0]

    def ports_passed(self, bed, *arguments):
        before = bed.queues()
        self.assertEqual(self.send(bed, *arguments), MARK)
        return {plug for plug, queue in bed.queues().items() if queue["packets"] > before[plug]["packets"]}

    def ordinary_address(self, bed, machine):
        return bed.management_address(machine).replace("198.19.0", "198.19.1")

    def check_pinning(self, pin):
        self.check_ways(self.build(three_servers(), pin=pin))

    def check_ways(self, bed):
        one, two = ({own["tree"]: own["ip"] for own in bed.ports[host, f"to-{host}"]["addresses"]}
                    for host in ("edge-1", "edge-2"))
        direct = min(bed.ports["sw-1", "r1"]["trees"])
        around = min(set(one) - set(bed.ports["sw-1", "r1"]["trees"]))
        ends = {("edge-1", "to-edge-1"), ("sw-2", "to-edge-2")}
        ways = {tree: ("edge-1", one[tree], "edge-2", two[tree], MARK) for tree in (direct, around)}
        self.assertEqual(self.ports_passed(bed, *ways[direct]), ends | {("sw-1", "r1")})
        self.assertEqual(self.ports_passed(bed, *ways[around]), ends | {("sw-1", "r3"), ("sw-3", "r2")})
        # Neither a camera nor its program marks anything, and only what passes between those two is reserved.
        for sender, receiver, tos in [("cam-1", "edge-2", MARK), ("edge-2", "cam-1", MARK), ("cam-1", "edge-3", 0)]:
            self.assertEqual(self.send(bed, sender, bed.address(sender), receiver, bed.address(receiver)), tos)
        bed.cut("r1")
        self.assertIsNone(self.send(bed, *ways[direct], patience=0.2))
        self.assertEqual(self.send(bed, *ways[around]), MARK)

    def test_static_entries_pin_the_ways(self):
        self.check_pinning("macs")

    def test_static_routes_pin_the_ways(self):
        self.check_pinning("routes")

    def test_n1701_a_routed_port_that_was_set_down_carries_its_ways_again(self):
        bed = self.build(three_servers(), pin="routes")
        for switch in bed.named("switch"):
            for machine, link in bed.ports:
                if machine == switch:
                    bed.shell(switch, f"ip link set dev {link} down; ip link set dev {link} up")
        bed.await_cables()
        self.check_ways(bed)

    @expected_failure("N1701")
    def test_n1701_also_to_a_device_that_ignores_arp_from_the_switchs_management_address(self):
        bed = self.build(three_servers(), pin="routes")
        [switch] = (machine for machine, link in bed.ports if link == "to-cam-1" and machine != "cam-1")
        bed.shell(switch, "ip link set dev lo up; ip address add 198.19.7.1/32 dev lo")
        bed.shell("cam-1", "echo 2 >/proc/sys/net/ipv4/conf/all/rp_filter")
        way = "edge-2", bed.address("edge-2"), "cam-1", bed.address("cam-1")
        self.assertIsNotNone(self.send(bed, *way))
        bed.shell(switch, "ip link set dev to-cam-1 down; ip link set dev to-cam-1 up")
        bed.await_cables()
        demand(self.send(bed, *way, patience=3) is not None, "the camera cannot be reached")

    def check_ordinary_traffic(self, bed):
        for switch, host in itertools.product(bed.named("switch"), bed.named("host")):
            self.assertEqual(self.send(bed, f"pc@{switch}", "", host, self.ordinary_address(bed, host), MARK), 0)

    def test_a_foreign_machine_reaches_every_host_but_loses_the_mark(self):
        self.check_ordinary_traffic(self.build(three_servers()))

    def test_no_broadcast_circles_even_if_two_trunks_are_swapped(self):
        for swapped in [None, *(((f"sw-{n}", f"r{n}"), (f"sw-{n}", f"r{(n + 1) % 3 + 1}")) for n in (1, 2, 3))]:
            bed = self.build(three_servers(), swapped=swapped)
            for switch in bed.named("switch"):
                with bed.inside(f"pc@{switch}"), socket.socket(type=socket.SOCK_DGRAM) as caller:
                    caller.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
                    caller.sendto(b"x", ("198.19.1.255", 9))
            self.assertLess(max(queue["packets"] for queue in bed.queues("ordinary").values()), 20, swapped)
            bed.close()

    def two_cards(self):
        plant = ring(3, [(edge(1), 1), (edge(2), 2)])
        plant["links"].append({"id": "spare", "a": "sw-2", "b": "edge-1", "mbps": 100, "address": "198.18.0.99/24",
                               "other_bytes": linux_burst(100)})
        return plant

    def test_a_host_with_two_cards_sends_from_the_one_whose_address_it_uses(self):
        bed = self.build(self.two_cards())
        for link, source in [("to-edge-1", "198.18.0.11"), ("spare", "198.18.0.99")]:
            self.assertIn(("edge-1", link), self.ports_passed(bed, "edge-1", source, "edge-2", "198.18.0.12", MARK))

    def test_n2182_a_second_run_leaves_each_address_on_its_card_though_the_links_come_in_another_order(self):
        def settings():
            return bed.shell("edge-1", "ip -4 -brief address; ip rule; ip -4 route show table all")
        plant = self.two_cards()
        bed = self.build(plant)
        before = settings()
        self.write("plant.json", {**plant, "links": plant["links"][::-1]})
        bed.build()
        self.assertCountEqual(settings().splitlines(), before.splitlines())

    def test_n2190_a_second_run_works_on_a_card_that_the_plant_knows_by_an_alternative_name(self):
        bed = self.build(three_servers())
        before = bed.shell("edge-1", "ip -4 -brief address")
        bed.shell("edge-1", "ip link property add dev eth1 altname enp3s0")
        plant = three_servers()
        next(link for link in plant["links"] if link["b"] == "edge-1")["b_port"] = "enp3s0"
        self.write("plant.json", plant)
        bed.build()
        self.assertEqual(bed.shell("edge-1", "ip -4 -brief address"), before)

    def test_n2183_no_route_of_a_running_server_changes_for_a_moment_while_others_are_added(self):
        ends = [(edge(1), 1), (edge(2), 3), (edge(3), 3)]
        bed = self.build(ring(3, ends), pin="routes")
        (tree,) = set(bed.ports["sw-2", "r1"]["trees"]) & set(bed.ports["sw-2", "r2"]["trees"])
        queries = self.folder / "queries"
        queries.write_text("".join(f"route get 198.18.{tree}.{number}\n" for number in (11, 12, 13)))
        watch = f"""ip() {{
            command ip "$@" || return
            [ "$1" != route ] || command ip -batch {queries} | grep -o '^.* dev [^ ]*' >>{self.folder}/seen; }}\n"""
        shell = bed.shell
        bed.shell = lambda machine, script: shell(machine, watch + script if machine == "sw-2" else script)
        self.write("plant.json", ring(3, [*ends, (edge(4), 1), (edge(5), 1)]))
        bed.build()
        self.assertCountEqual({line.split()[0] + " " + line.split()[-1]
                               for line in (self.folder / "seen").read_text().splitlines()},
                              [f"198.18.{tree}.11 r1", f"198.18.{tree}.12 r2", f"198.18.{tree}.13 r2"])

    def test_n2184_a_second_run_removes_the_route_to_where_a_server_was(self):
        bed = self.build(three_servers(), pin="routes")
        for own in bed.ports["edge-2", "to-edge-2"]["addresses"]:
            bed.shell("sw-1", f"ip route replace {own['ip']} dev to-edge-1")
        bed.build()
        self.check_ways(bed)

    def test_n2185_a_device_with_a_wider_prefix_than_its_host_is_routed_its_own_way(self):
        plant = ring(3, [(edge(1), 1), (edge(2), 2), ({"id": "cam", "kind": "device", "host": ["edge-1"]}, 3)])
        plant["links"] = [link for link in plant["links"] if link["id"] != "r3"]
        plant["links"][-1]["address"] = "198.18.0.13/16"
        bed = self.build(plant, pin="routes")
        self.assertEqual(self.send(bed, "edge-1", bed.address("edge-1"), "cam", bed.address("cam")), MARK)

    def set_up_again(self, **fields):
        bed = self.build(three_servers())
        plant = {**three_servers(), **fields}
        for link in plant["links"]:
            link["other_bytes"] = linux_burst(link["mbps"], plant.get("mtu", 1500))
        self.write("plant.json", plant)
        bed.build()
        return bed

    def test_n1693_a_second_run_sets_the_new_mtu(self):
        bed = self.set_up_again(mtu=9000)
        self.assertIn("mtu 9000", bed.shell("edge-1", "ip link show dev hm0t0"))

    def test_n1694_a_second_run_reserves_the_new_dscp_and_not_the_old(self):
        bed = self.set_up_again(dscp=32)
        for dscp, reserved in [(46, 0), (32, 1)]:
            self.send(bed, "edge-1", bed.address("edge-1"), "edge-2", bed.address("edge-2"), dscp << 2)
            self.assertEqual(bed.queues()["sw-2", "to-edge-2"]["packets"], reserved, dscp)

    def test_each_class_has_its_queue_and_each_device_its_mark_which_no_stranger_can_use(self):
        small = 48 << 2
        for pin in ("macs", "routes"):
            bed = self.build(two_classes(), pin=pin)
            for sender, receiver, sent, tos in [("cam-1", "edge-2", small, MARK), ("edge-2", "cam-1", small, MARK),
                                                ("cam-2", "edge-2", MARK, small), ("edge-2", "cam-2", 0, small),
                                                ("edge-1", "edge-2", small, small), ("cam-2", "edge-3", small, 0)]:
                ends = sender, bed.address(sender), receiver, bed.address(receiver)
                self.assertEqual(self.send(bed, *ends, sent), tos)
            passed = [bed.queues(kind)["sw-2", "to-edge-2"]["packets"] for kind in ("small", "reserved")]
            self.assertEqual(passed, [2, 1])

    def test_n2410_the_kernels_own_reports_and_errors_stay_out_of_the_small_class(self):
        bed = self.build(two_classes())
        with bed.inside("edge-1"), socket.socket(type=socket.SOCK_DGRAM) as caller:
            caller.settimeout(harness.PATIENCE_S)
            caller.bind((bed.address("edge-1"), 0))
            caller.connect((bed.address("edge-2"), 9))
            caller.send(b"x")
            self.assertRaises(ConnectionRefusedError, caller.recv, 1)
        with bed.inside("edge-2"):
            listener = self.enterContext(socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)))
        listener.settimeout(harness.PATIENCE_S)
        group = socket.inet_aton("239.1.2.3")
        with bed.inside("sw-2"), socket.socket(type=socket.SOCK_DGRAM) as member:
            member.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP,
                              struct.pack("4s4xi", group, socket.if_nametoindex("hollowmere")))
            while group not in listener.recv(2000):
                pass
        self.assertEqual({plug for plug, queue in bed.queues("small").items() if queue["packets"]}, set())

    def broadcast(self, bed, ether_type_and_body):
        """From a foreign machine. The packet that follows shows that it has passed."""
        with bed.inside("pc@sw-1"), socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as caller:
            caller.bind(("eth0", 0))
            caller.send(bytes.fromhex("ffffffffffff020000000099" + ether_type_and_body).ljust(100, b"\0"))
        self.send(bed, "pc@sw-1", "", "edge-1", self.ordinary_address(bed, "edge-1"))

    def test_n1692_arp_stays_out_of_the_queue_of_keep_alives(self):
        bed = self.build(three_servers())
        self.broadcast(bed, "08060001080006040001")
        self.assertEqual(bed.queues("keep-alives")["sw-1", "to-edge-1"]["packets"], 0)

    def test_n1699_a_frame_that_is_not_ip_is_never_reserved(self):
        bed = self.build(three_servers())
        self.broadcast(bed, "88ba40b80066")
        self.assertEqual(bed.queues()["sw-1", "to-edge-1"]["packets"], 0)

    def test_a_hosts_packet_with_a_vlan_tag_is_reserved_by_its_dscp(self):
        bed = self.build(three_servers())
        with bed.inside("edge-1"), socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
            sender.bind(("eth1", 0))
            sender.send(bytes.fromhex("ffffffffffff020000000099" "8100a064" "080045b8").ljust(100, b"\0"))
        harness.wait_for(lambda: bed.queues()["sw-2", "to-edge-2"]["packets"] == 1, "the packet in the reserved queue")

    def test_n1698_a_file_copy_is_charged_for_each_of_its_frames(self):
        bed = self.build(ring(3, [(edge(n), n) for n in (1, 2, 3)], mbps=2500))
        for address in (self.ordinary_address(bed, "edge-2"), bed.address("edge-2")):
            def charged():
                return json.loads(bed.shell("edge-1", "tc -statistics -json qdisc show dev eth1 root"))[0]["bytes"]
            before = charged()
            with bed.inside("edge-2"):
                server = self.enterContext(socket.create_server((address, 0)))
            with bed.inside("edge-1"):
                near = socket.create_connection(server.getsockname())
            with near, server.accept()[0] as far:
                for _ in range(100):
                    near.sendall(bytes(20 * 1448))
                    far.recv(20 * 1448, socket.MSG_WAITALL)
            self.assertGreaterEqual(charged() - before, 100 * 20 * 1538, address)

    def test_n1700_a_container_behind_its_hosts_address_is_marked_and_a_forwarded_stranger_is_not(self):
        bed = self.build(three_servers())
        own, camera = bed.address("edge-1"), bed.address("cam-1")
        for machine in ("box", "stranger"):
            bed.add_machine(machine)
            bed.shell(machine, f"ip route add default via {bed.management_address('edge-1')}")
        bed.shell("edge-1", f"""echo 1 >/proc/sys/net/ipv4/ip_forward
            nft add table ip boxes; nft add chain ip boxes out '{{ type nat hook postrouting priority 100; }}'
            nft add rule ip boxes out ip saddr {bed.management_address("box")} snat to {own}""")
        bed.shell("cam-1", f"ip route add default via {own}")
        self.assertEqual([self.send(bed, machine, "", "cam-1", camera) for machine in ("box", "stranger", "edge-1")],
                         [MARK, 0, MARK])

    def test_n1702_a_script_needs_only_iproute2_nft_and_grep(self):
        bed = self.build(three_servers(), pin="routes")
        for tool in ("ip", "tc", "nft", "grep"):
            (self.folder / tool).symlink_to(shutil.which(tool))
        for node in ("edge-1", "sw-1"):
            script = harness.run("export", bed.plant, "--switches", "--linux", "--pin", "routes", "--node", node).stdout
            self.assertEqual(bed.shell(node, f"PATH={self.folder}\n{script}\necho done"), "done\n")


class Export(harness.TestCase):
    def export(self, plant, *options, expect=0):
        done = harness.run("export", self.write("plant.json", plant), "--switches", *options, expect=expect)
        return done.stderr if expect else done.stdout

    def test_the_table_has_what_a_person_must_set(self):
        table = self.export(three_servers(), "--first-vlan", 700)
        self.assertIn("DSCP 46, PCP 5", table)
        self.assertRegex(table, r"to-cam-1 +cam-1 +100 +128000 +700 untagged +\w+ +set, for 198.18.0.11, 198.18.0.12")
        self.assertRegex(table, r"to-edge-1 +edge-1 +100 +128000 +700,701,702 +passes +trust")
        self.assertRegex(table, r"eth1 +to-edge-2 +sw-2 +701 +198.18.1.12/24 +02:48:c6:12:01:0c")
        self.assertRegex(table, r"02:48:c6:12:01:0c +701 +to-edge-2 +edge-2")

    def test_the_table_has_four_queues_and_the_class_of_each_device(self):
        table = self.export(two_classes())
        self.assertRegex(table, r"four queues.*\n.*1. small packets \(DSCP 48, PCP 6\)\n.*2. large packets \(DSCP 46")
        self.assertRegex(table, r"to-cam-1 .* set large, for 198.18.0.11.*\n.*to-cam-2 .* set small, for 198.18.0.11")
        self.assertIn("It marks as small what it sends by eth1 to 198.18.0.15.", table)
        script = self.export(two_classes(), "--linux", "--node", "edge-1")
        self.assertIn("map { 48 : 0:a, 46 : 0:9, 32 : 0:8 }", script)
        self.assertIn("egress-qos-map 10:6 9:5 8:4", script)

    def test_the_order_of_the_plants_lists_changes_no_setting(self):
        plant = three_servers()
        backwards = {**plant, "nodes": plant["nodes"][::-1], "links": plant["links"][::-1]}
        one, other = (self.export(each, "--linux", "--node", "sw-2").splitlines() for each in (plant, backwards))
        self.assertCountEqual(one, other)

    def test_w13_no_script_lets_more_get_ahead_than_the_plant_states(self):
        plant = ring(3, [(edge(n), n) for n in (1, 2, 3)], mbps=1000)
        link = next(each for each in plant["links"] if each["id"] == "to-edge-1")
        self.assertRegex(self.export(plant, "--linux", "--node", "edge-1"), rf"queues eth1 \d+ {link['other_bytes']} ")
        del link["other_bytes"]
        for node in "edge-1", "sw-1":
            self.assertRegex(self.export(plant, "--linux", "--node", node, expect=2),
                             'to-edge-1.*"other_bytes": 25000')

    def test_what_cannot_be_set_up_is_refused_by_name(self):
        for link, change, words in [("to-edge-1", {"address": None}, 'needs an "address"'),
                                    ("to-cam-1", {"mac": None}, 'needs its "mac"'),
                                    ("to-cam-1", {"mac": "02:00:00:00:00:15"}, "02:00:00:00:00:15"),
                                    ("to-edge-2", {"address": "198.18.1.11/24"}, "198.18.1.11"),
                                    ("to-cam-1", {"mac": "01:00:5e:00:00:01"}, "a group's address"),
                                    ("to-edge-3", {"address": "198.18.0.255/24"}, "first or last of its subnet"),
                                    ("to-edge-3", {"address": "223.255.255.9/24"}, "on tree 1 is 224.0.0.9/24"),
                                    ("to-cam-1", {"address": "198.18.1.99/24"}, "shares no subnet with the 198.18.0"),
                                    ("r1", {"a_port": "r3"}, "has another link on the port"),
                                    ("r1", {"a_port": "Gi1/0/3"}, '"a_port"'),
                                    ("r1", {"a_port": "a;b"}, '"a_port"')]:
            plant = three_servers()
            plant["links"] = [{key: value for key, value in {**each, **change}.items() if value is not None}
                              if each["id"] == link else each for each in plant["links"]]
            self.assertIn(words, self.export(plant, "--linux", "--node", "sw-1", expect=2))
        self.assertIn("no passive switch", self.export(harness.plant(), expect=2))
        for options in [["--linux"], ["--pin", "tape"], ["--first-vlan", 4093], ["--node", "nobody"]]:
            self.assertIn(options[0], self.export(three_servers(), *options, expect=2))
