"""An agent's certificate speaks only for its own nodes."""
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
from harness import chain, wait_for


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
        ours = b"HMR\x05\x00\x01\x00" + os.urandom(15)
        plain.sendall(ours)
        theirs = plain.recv(len(ours))
        context = ssl.create_default_context(cafile=folder / "ca.pem")
        context.load_cert_chain(folder / "cert.pem", folder / "key.pem")
        secure = self.enterContext(context.wrap_socket(plain, server_hostname=host))
        secure.sendall(hmac.digest((folder / "secret").read_bytes().strip(), b"dialer " + ours + theirs, "sha256"))
        self.assertEqual(len(secure.recv(32)), 32)
        return secure

    def test_an_agent_counts_only_for_its_own_sinks(self):
        cluster = self.start(controllers=1, agents=7, tls=True)
        cluster.cli("apply", "-f", self.write("weld.json", chain("weld", on=["edge-1"])))
        hello = message((1, 4), (2, b"edge-2"), (3, b"none"), (4, 4711), (9, 1000))
        tallies = message((2, message((1, b"weld"), (6, 1_000_000))))
        frame = b"".join(varint(kind) + varint(len(body)) + body for kind, body in [(0, hello), (5, tallies)])
        self.connect_as(cluster, "edge-2").sendall(struct.pack("<I", len(frame)) + frame)
        time.sleep(1)
        trust = ssl.create_default_context(cafile=cluster.dir / "credentials/client/ca.pem")
        request = urllib.request.Request(cluster.urls[0] + "/v1/delivery",
                                         headers={"Authorization": f"Bearer {cluster.token}"})
        [counts] = wait_for(lambda: json.load(urllib.request.urlopen(request, context=trust))["chains"], "the counts")
        self.assertLess(counts["missed"]["lost"], 1_000_000)
