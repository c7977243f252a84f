"""What `certs` refuses, and requests that must get their answer."""
import shutil
import socket
import urllib.parse

import harness
from harness import chain, run


class Certs(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.certs = ("certs", "--dir", self.folder, "--controllers", "ctl-0")
        run(*self.certs)

    def test_an_authoritys_key_that_all_can_read_is_refused(self):
        (self.folder / "authority/ca-key.pem").chmod(0o644)
        self.assertIn("chmod 600", run(*self.certs, expect=2).stderr)

    def test_no_new_authority_replaces_one_that_is_kept_elsewhere(self):
        token = (self.folder / "client/token").read_text()
        shutil.rmtree(self.folder / "authority")
        self.assertIn("not their authority", run(*self.certs, expect=2).stderr)
        self.assertEqual((self.folder / "client/token").read_text(), token)

    def test_the_longest_ids_get_directories_of_their_own(self):
        names = ["x" * 253, "x" * 252 + "y", "/" * 253, "\u00e9" * 126]
        made = harness.run_json(*self.certs, *(word for name in names for word in ("--agent", f"{name}={name}")))
        self.assertEqual(len(set(made["directories"])), len(names) + 2)


class Requests(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.cluster = self.start(harness.plant(lanes=64), controllers=1, agents=1, traffic=0)

    def send(self, text):
        connection = self.enterContext(socket.socket())
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.settimeout(harness.PATIENCE_S)
        connection.connect(("127.0.0.1", urllib.parse.urlsplit(self.cluster.urls[0]).port))
        connection.sendall(text.encode())
        return connection.recv(100)

    def test_a_long_trailer_is_answered(self):
        request = "GET /healthz HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\na: " + "x" * 70_000 + "\r\n\r\n"
        self.assertIn(b" 413 ", self.send(request))

    def test_slow_readers_of_the_history_do_not_shut_out_upkeep(self):
        labels = {f"k{n}": "v" * 250 for n in range(64)}
        self.cluster.call("POST", "/v1/changeovers", {"changes": [
            {"op": "put", "chain": chain(f"c{n}", stages=[], bytes=1, labels=labels)} for n in range(60)]})
        for _ in range(20):
            answer = self.send(f"GET /v1/history HTTP/1.1\r\nAuthorization: Bearer {self.cluster.token}\r\n\r\n")
            self.assertIn(b" 200 ", answer)
        cordon = self.cluster.request("POST", "/v1/maintenance", {"action": "cordon", "nodes": ["edge-1"]})
        self.assertEqual(cordon.status, 200)

    def test_a_cancel_is_not_held_to_the_limit_for_new_times(self):
        self.assertEqual(self.cluster.request("DELETE", "/v1/changeovers/2099-01-01T00:00:00Z").status, 404)
