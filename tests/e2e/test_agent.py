"""Agents as real processes: their sockets, restarts and false alarms."""
import json
import os
import signal
import socket
import time

import harness
from harness import chain, edge_nodes, wait_for


def ask(agent, line):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(agent["fault_socket"])
        connection.sendall(line.encode() + b"\n")
        with connection.makefile() as answers:
            return answers.readline().strip()


def status_of(agent):
    try:
        return json.loads(ask(agent, '{"op": "status"}'))
    except OSError:
        return {"serving": False}


class Agents(harness.TestCase):
    def delivers(self, cluster, name):
        def on_time():
            return cluster.delivery().get(name, {"on_time": 0})["on_time"]

        before = on_time()
        wait_for(lambda: on_time() > before + 20, f"frames of {name}")

    def test_datagrams_from_no_neighbour_are_dropped(self):
        cluster = self.start()
        cluster.put(chain("c1"), wait="running")
        agent = cluster.agent("cell")
        with open(agent["log"]) as log:
            address = next(entry["address"] for entry in map(json.loads, log) if entry["event"] == "agent_started")
        host, port = address.rsplit(":", 1)
        junk = [b"", b"\n", bytes(16) + address.encode() + b"\n\x01\x01\x01", b"\xff" * 9000]
        before = status_of(agent)["datagrams_unopened"]
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for datagram in junk:
                sender.sendto(datagram, (host, int(port)))
        wait_for(lambda: status_of(agent)["datagrams_unopened"] >= before + len(junk), "the junk to be counted")
        self.delivers(cluster, "c1")

    def test_a_restarted_agent_holds_exactly_the_ledgers_grants(self):
        cluster = self.start()
        for name in ("kept", "gone"):
            cluster.put(chain(name), wait="running")
        cluster.kill(cluster.agent("sw-1"))
        cluster.call("DELETE", "/v1/chains/gone")
        cluster.restart(cluster.agent("sw-1"))

        def agrees():
            grants = [grant for status in cluster.get("/v1/ledger")["chains"] for grant in status["grants"]]
            expected = sorted(grant["id"] for grant in grants if any(h.get("from") == "sw-1" for h in grant["hops"]))
            held = status_of(cluster.agent("sw-1"))
            return held["serving"] and held["grants"] == expected

        wait_for(agrees, "the agent's table to match the ledger")
        self.delivers(cluster, "kept")

    def test_a_false_alarm_leaves_a_chain_on_its_own_grant(self):
        cluster = self.start()
        first = cluster.put(chain("c1", on=["edge-1"]), wait="running")
        self.assertEqual(edge_nodes(first), ["edge-1"])
        pid = cluster.agent("edge-1")["pid"]
        stopped = time.monotonic()
        os.kill(pid, signal.SIGSTOP)
        try:
            wait_for(lambda: cluster.status("c1")["state"] != "running", "the suspicion")
        finally:
            os.kill(pid, signal.SIGCONT)
        if time.monotonic() - stopped > 0.6:
            self.skipTest("this machine is too busy to end a pause before it is a failure")
        wait_for(lambda: (now := cluster.status("c1"))["state"] == "running" and now["grants"] == first["grants"],
                 "the chain to be back on its first grant alone")
        self.delivers(cluster, "c1")

    def test_mistakes_are_explained(self):
        cluster = self.start()
        agent = cluster.agent("edge-1")
        for line, cause in [('{"op": "silence", "nodes": ["edge-2"]}', "edge-2"), ('{"op": "melt"}', "op"),
                            ('{"op": "skew", "nodes": ["edge-1"]}', "offset_us"), ("silence", "error")]:
            self.assertRegex(ask(agent, line), f"^(?=error: ).*{cause}")

        def option(name):
            return [name, agent["argv"][agent["argv"].index(name) + 1]]

        common = ["agent", *option("--controllers"), *option("--credentials")]
        self.assertIn("nobody", harness.run(*common, "--nodes", "nobody", expect=2).stderr)
        self.assertIn("--nodes", harness.run(*common, expect=2).stderr)
        self.assertIn("certificate", harness.run(*common, "--nodes", "edge-1", "--listen", "0.0.0.0", expect=2).stderr)
