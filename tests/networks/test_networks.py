"""No dead peer, name or address may delay a living one.

Each test moves into network and mount namespaces of its own. There a cable leads to a subnet on which nobody answers,
and the name server takes every question and answers none.
"""
import ctypes
import json
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "e2e"))

import harness  # noqa: E402
from harness import chain, wait_for  # noqa: E402

HERE, HERE_V6 = "10.9.0.1", "fd00::1"
BLACK_HOLE, BLACK_HOLE_V6 = "10.9.0.99", "fd00::99"  # as behind a firewall that drops packets
# Whatever waits for the name server or a black hole takes minutes, so a busy machine cannot blur the outcome.
PROMPT_S = 25
CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000


def shell(*commands):
    for command in commands:
        subprocess.run(command.split(), check=True)


def lease(address):
    shell(f"ip address add {address}/32 dev near", f"ip route replace local {HERE} dev near table local src {address}")


class Networks(harness.TestCase):
    def setUp(self):
        super().setUp()
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
            self.skipTest(f"this user may not make network namespaces: {os.strerror(ctypes.get_errno())}")
        shell("mount --make-rprivate /", "ip link set lo up", "ip link add name near type veth peer name far",
              "ip link set near up", "ip link set far up", "ip link set far arp off",
              f"ip address add {HERE}/24 dev near", f"ip address add {HERE_V6}/64 dev near nodad",
              *(f"ip neighbour add {hole} lladdr 02:00:00:00:00:99 dev near" for hole in (BLACK_HOLE, BLACK_HOLE_V6)))
        for name, text in [("hosts", ""), ("nsswitch.conf", "hosts: files dns\n"), ("host.conf", "multi on\n"),
                           ("resolv.conf", "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n")]:
            shell(f"mount --bind {self.write(name, text)} /etc/{name}")
            self.addCleanup(shell, f"umount /etc/{name}")
        self.name_server = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        self.name_server.bind(("127.0.0.1", 53))
        self.certs = self.folder / "certs"

    def hosts(self, *lines):
        # In one write and never empty: a look-up that missed the name would wait minutes for the silent name server.
        with open(self.folder / "hosts", "r+") as hosts:
            hosts.write("".join(line + "\n" for line in lines).ljust(1024, "\n"))

    def spawn(self, name, *arguments):
        preload = Path(harness.BINARY).with_name("stock_buffers.so")
        self.assertTrue(preload.exists(), "build the target stock_buffers")
        with open(self.folder / f"{name}.log", "ab") as log:
            child = subprocess.Popen([harness.BINARY, *map(str, arguments)], stderr=log,
                                     env={**os.environ, "LD_PRELOAD": str(preload)})
        self.addCleanup(lambda: print(name, *(self.folder / f"{name}.log").read_text().splitlines()[-8:], sep="\n"))
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)
        return child

    def logged(self, name, event):
        def find():
            lines = (self.folder / f"{name}.log").read_text().splitlines(keepends=True)
            return next((json.loads(line) for line in lines if f'"{event}"' in line and line.endswith("\n")), None)

        return wait_for(find, f"{name} to log {event}", PROMPT_S)

    def create(self, controllers, agents, edges=3):
        """`controllers` are hosts. `agents` gives each agent's nodes."""
        self.members = ",".join(f"{host}:{7500 + index}" for index, host in enumerate(controllers))
        self.endpoints = [f"https://{HERE}:{7400 + index}" for index in range(len(controllers))]
        self.agents = agents
        harness.run("certs", "--dir", self.certs, "--controllers", self.members, "--also", HERE,
                    *(f"--agent={name}={','.join(nodes)}" for name, nodes in agents.items()))
        harness.run("init", "--data-dir", self.folder / "data-0", "--plant", self.write("plant", harness.plant(edges)))

    def controller(self, index, api=HERE):
        (self.folder / f"data-{index}").mkdir(mode=0o700, exist_ok=True)
        return self.spawn(f"controller-{index}", "controller", "--data-dir", self.folder / f"data-{index}",
                          "--credentials", self.certs / f"controller-{index}", "--controllers", self.members,
                          "--index", index, "--api", f"{api}:{7400 + index}")

    def agent(self, name, listen=HERE, *options, controllers=None):
        return self.spawn(name, "agent", "--credentials", self.certs / f"agent-{name}", "--nodes", *self.agents[name],
                          "--controllers", controllers or self.members, "--listen", listen, *options)

    def cli(self, *arguments, endpoints=None, **options):
        return harness.run(*arguments, "-o", "json", "--credentials", self.certs / "client",
                           "--endpoints", ",".join(endpoints or self.endpoints), timeout=PROMPT_S, **options)

    def wait_healthy(self):
        wait_for(lambda: self.cli("status", expect=None).returncode == 0, "a healthy cluster", PROMPT_S)

    def status(self, name):
        return json.loads(self.cli("get", name).stdout)

    def run_chain(self, name, **options):
        self.cli("apply", "-f", "-", stdin=json.dumps(chain(name, on=["edge-1"])), **options)
        return wait_for(lambda: (now := self.status(name))["state"] == "running" and now, f"{name} to run", PROMPT_S)

    def start_three(self):
        self.create(["ctl-0", "ctl-1", "ctl-2"], {"all": ["cell", "sw-1", "sw-2", "edge-1", "edge-2", "edge-3"]})
        self.agent("all")
        controllers = [self.controller(index) for index in range(3)]
        self.wait_healthy()
        return controllers

    def start_switches_and_edges(self, controller="ctl-0"):
        self.create([controller], {"switches": ["cell", "sw-1", "sw-2"], "edges": ["edge-1", "edge-2", "edge-3"]})

    def test_neighbours_without_power_do_not_silence_the_others(self):
        doomed = {f"edge-{number}": f"10.9.0.{number}" for number in range(11, 19)}
        self.create([HERE], {"switches": ["cell", "sw-1", "sw-2"], "living": [f"edge-{i}" for i in range(1, 11)],
                             **{name: [name] for name in doomed}}, edges=18)
        shell(*(f"ip address add {address}/32 dev lo" for address in doomed.values()))
        victims = [self.agent(name, address) for name, address in doomed.items()]
        self.agent("switches")
        self.agent("living")
        self.controller(0)
        self.wait_healthy()
        self.run_chain("c1")
        for victim in victims:
            victim.kill()
        shell(*(f"ip address delete {address}/32 dev lo" for address in doomed.values()))
        time.sleep(4)  # ARP gives up after three seconds, and the queues are longest just before
        wait_for(lambda: self.status("c1")["state"] == "running", "the chain to have kept its place", PROMPT_S)

    def test_a_silent_name_server_keeps_no_majority_apart(self):
        self.hosts(f"{HERE} ctl-0 ctl-1 ctl-2")
        controllers = self.start_three()
        self.hosts()
        controllers[2].kill()
        shell("ip link set lo down")
        time.sleep(3)  # every connection is given up
        shell("ip link set lo up")
        wait_for(lambda: json.loads(self.cli("status", expect=None).stdout).get("ready"), "leader and agent", PROMPT_S)
        self.run_chain("c1")

    def test_a_silent_name_holds_up_no_agent_and_no_command(self):
        self.hosts(f"{HERE} ctl-0")
        self.start_switches_and_edges()
        for name in self.agents:
            self.agent(name, controllers=f"silent-a,silent-b,{self.members},silent-c,{BLACK_HOLE}")
        self.controller(0)
        self.wait_healthy()
        endpoints = [*(f"silent-{number}" for number in range(5)), BLACK_HOLE, "ctl-0:7400"]
        for name in ("c1", "c2", "c3"):  # a command starts at a random one
            self.run_chain(name, endpoints=endpoints)

    def test_a_request_that_reached_nobody_is_not_in_doubt(self):
        self.start_switches_and_edges()
        done = self.cli("retire", "c1", "--request-timeout", "300ms", endpoints=["silent", BLACK_HOLE], expect=5)
        self.assertNotIn("may not have been made", done.stdout + done.stderr)

    def test_a_dead_address_does_not_hide_a_living_one(self):
        self.hosts(*(f"{address} ctl-0 ctl-1 ctl-2" for address in (BLACK_HOLE_V6, BLACK_HOLE, HERE)))
        self.assertEqual(socket.getaddrinfo("ctl-0", 1)[0][4][0], BLACK_HOLE_V6)
        self.start_three()
        self.run_chain("c1", endpoints=["ctl-1:7401"])

    def test_a_name_that_moves_is_followed(self):
        self.hosts(f"{BLACK_HOLE} ctl-0")
        self.start_switches_and_edges()
        for name in self.agents:
            self.agent(name)
            self.logged(name, "no_connection")
        self.hosts(f"{HERE} ctl-0")
        self.controller(0)
        self.wait_healthy()

    def test_a_name_that_is_not_found_at_the_start_is_worth_a_restart(self):
        self.name_server.close()
        self.start_switches_and_edges(HERE)
        for child in (self.controller(0, api="not-yet"), self.agent("edges", "not-yet")):
            self.assertEqual(child.wait(PROMPT_S), 5)

    def test_a_machine_whose_own_name_is_on_loopback_is_reached_from_outside(self):
        self.hosts("127.0.1.1 ctl-0 hall")
        self.start_switches_and_edges()
        self.controller(0, api="ctl-0")
        for name in self.agents:
            self.agent(name, "hall", controllers=f"silent,{HERE}:7500")
            self.assertRegex(self.logged(name, "agent_started")["address"], f"^{HERE}:")
        self.wait_healthy()
        self.run_chain("c1")
        self.assertEqual(self.agent("edges", "hall", controllers="ctl-0:7500").wait(PROMPT_S), 2)
        self.assertIn("--advertise", (self.folder / "edges.log").read_text())

    def test_ipv4_and_ipv6_neighbours_reach_each_other_or_say_why_not(self):
        self.start_switches_and_edges(HERE)
        self.agent("switches", HERE)
        edges = self.agent("edges", f"[{HERE_V6}]")
        self.controller(0)
        self.wait_healthy()
        self.run_chain("c1")
        edges.kill()
        self.agent("edges", f"[{HERE_V6}]", "--advertise", "[fd77::1]:7403")
        complaint = self.logged("switches", "datagrams_unsent")
        self.assertEqual((complaint["to"], complaint["cause"]), ("[fd77::1]:7403", "Network is unreachable"))

    def test_an_agent_whose_machine_gets_a_new_address_tells_its_neighbours(self):
        self.start_switches_and_edges(HERE)
        self.controller(0)
        self.agent("switches")
        lease("10.9.0.21")
        self.agent("edges", "0.0.0.0")
        self.assertRegex(self.logged("edges", "agent_started")["address"], "^10.9.0.21:")
        self.wait_healthy()
        lease("10.9.0.22")
        shell("ip address delete 10.9.0.21/32 dev near")
        self.assertRegex(self.logged("edges", "address_gone")["address"], "^10.9.0.21:")
        self.logged("edges", "agent_starts_afresh")
        wait_for(lambda: self.cli("apply", "-f", "-", stdin=json.dumps(chain("c1")), expect=None).returncode == 0,
                 "a chain to run there", PROMPT_S)

    def test_an_agent_whose_address_goes_keeps_its_grants_until_a_controller_answers(self):
        """N1574: another address has a route towards the controller, as with a default route on a second card."""
        self.start_switches_and_edges(HERE)
        controller = self.controller(0)
        self.agent("switches")
        lease("10.9.0.23")
        self.agent("edges", "0.0.0.0")
        self.wait_healthy()
        controller.kill()
        controller.wait()
        lease("10.9.0.24")
        shell("ip address delete 10.9.0.23/32 dev near")
        self.logged("edges", "address_gone")
        time.sleep(2.5)
        self.assertNotIn("agent_starts_afresh", (self.folder / "edges.log").read_text())
        self.controller(0)
        self.logged("edges", "agent_starts_afresh")

    def test_an_agent_without_listen_is_reached_from_other_machines(self):
        self.start_switches_and_edges(HERE)
        self.controller(0)
        self.spawn("edges", "agent", "--credentials", self.certs / "agent-edges", "--controllers", self.members,
                   "--nodes", *self.agents["edges"])
        self.assertRegex(self.logged("edges", "agent_started")["address"], f"^{HERE}:")
        self.agent("switches", "127.0.0.1")
        self.assertIn("--listen", self.logged("switches", "address_is_loopback")["cause"])

    def test_an_address_with_a_zone_gets_a_certificate(self):
        shell("ip address add fe80::1/64 dev near nodad")
        self.start_switches_and_edges("[fe80::1%near]")
        self.controller(0, api="[fe80::1%near]")
        self.logged("controller-0", "started")
        self.cli("get", endpoints=["[fe80::1%near]:7400"])
