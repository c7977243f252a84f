"""Open bugs of the API and its guards."""
import hmac
import json
import os
import socket
import ssl
import struct
import time
import urllib.request
from pathlib import Path

import harness
from harness import chain, edge_nodes, wait_for
from known import demand, expected_failure

KEY = {"Idempotency-Key": "k"}


class Keys(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.cluster = self.start(controllers=1, agents=1, traffic=0)

    @expected_failure("N99")
    def test_a_key_is_looked_up_before_its_body_is_held_against_the_plant(self):
        spec = chain("a", on=["edge-1", "edge-3"])
        self.cluster.cli("cordon", "edge-3")
        self.assertEqual(self.cluster.request("PUT", "/v1/chains/a", spec, 0, KEY).status, 200)
        self.cluster.call("PUT", "/v1/plant", harness.plant(edges=2))
        again = self.cluster.request("PUT", "/v1/chains/a", spec, 0, KEY)
        demand(again.status == 200, again.body)

    @expected_failure("N99")
    def test_a_retry_that_waits_is_told_that_its_spec_ran(self):
        def put():
            return self.cluster.request("PUT", "/v1/chains/a?wait=running", chain("a"), 0, KEY).body["state"]
        self.assertEqual(put(), "running")
        self.cluster.put(chain("a", priority=7))
        demand(put() == "running", "the retry says admitted")


class Metrics(harness.TestCase):
    @expected_failure("N152")
    def test_a_restart_counts_no_revocation_again(self):
        cluster = self.start(controllers=1, agents=7)
        [node] = edge_nodes(cluster.put(chain("a", on=["edge-1"]), wait="running"))
        cluster.kill(cluster.agent(node))
        cluster.wait_state("a", "revoked")
        cluster.down()
        cluster.up()
        lines = cluster.get("/metrics").decode().splitlines()
        [count] = [line.split()[1] for line in lines if line.startswith("hollowmere_revoked_total")]
        demand(float(count) == 0, f"a process that has revoked nothing counts {count}")


def varint(number):
    return bytes([number & 127 | 128]) + varint(number >> 7) if number > 127 else bytes([number])


def message(*fields):
    return b"".join(varint(tag << 3) + varint(value) if isinstance(value, int)
                    else varint(tag << 3 | 2) + varint(len(value)) + value for tag, value in fields)


class Agents(harness.TestCase):
    def connect_as(self, cluster, node):
        argv = cluster.agent(node)["argv"]
        folder = Path(argv[argv.index("--credentials") + 1])
        host, port = cluster.manifest["members"].split(":")
        plain = socket.create_connection((host, int(port)), timeout=harness.PATIENCE_S)
        ours = b"HMR\x03\x00\x01\x00" + os.urandom(15)
        plain.sendall(ours)
        theirs = plain.recv(len(ours))
        context = ssl.create_default_context(cafile=folder / "ca.pem")
        context.load_cert_chain(folder / "cert.pem", folder / "key.pem")
        secure = self.enterContext(context.wrap_socket(plain, server_hostname=host))
        secure.sendall(hmac.digest((folder / "secret").read_bytes().strip(), b"dialer " + ours + theirs, "sha256"))
        self.assertEqual(len(secure.recv(32)), 32)
        return secure

    @expected_failure("N97", by_chance=True)
    def test_an_agent_counts_only_for_its_own_sinks(self):
        cluster = self.start(controllers=1, agents=7, tls=True)
        cluster.cli("apply", "-f", self.write("weld.json", chain("weld", on=["edge-1"])))
        hello = message((1, 3), (2, b"edge-2"), (3, b"none"), (4, 4711), (9, 1000))
        tallies = message((2, message((1, b"weld"), (6, 1_000_000))))
        frame = b"".join(varint(kind) + varint(len(body)) + body for kind, body in [(0, hello), (5, tallies)])
        self.connect_as(cluster, "edge-2").sendall(struct.pack("<I", len(frame)) + frame)
        time.sleep(1)
        trust = ssl.create_default_context(cafile=cluster.dir / "credentials/client/ca.pem")
        request = urllib.request.Request(cluster.urls[0] + "/v1/delivery",
                                         headers={"Authorization": f"Bearer {cluster.token}"})
        [counts] = wait_for(lambda: json.load(urllib.request.urlopen(request, context=trust))["chains"], "the counts")
        demand(counts["missed"]["lost"] < 1_000_000, "the agent of edge-2 has changed the counts of plc-1")
