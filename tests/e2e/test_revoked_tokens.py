"""A controller that has not heard of a revocation yet must not act on the old secret."""
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import harness
from harness import chain, wait_for


class RevokedTokens(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.cluster = self.start()
        self.cluster.wait_ready()
        self.follower = (self.cluster.leader() + 1) % 3

    def create(self, name, role):
        return self.cluster.cli_json("token", "create", name, "--role", role)["token"]

    def ask(self, secret, method, path, body=None):
        try:
            return self.cluster.request(method, path, body, self.follower, {"Authorization": "Bearer " + secret}).status
        except OSError:
            return None

    def fault(self, line):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(self.cluster.controller(self.follower)["fault_socket"])
            connection.sendall(line.encode() + b"\n")
            self.assertEqual(connection.recv(100), b"ok\n")

    def test_requests_that_wait_at_a_cut_off_follower_get_nothing(self):
        old = self.create("ci", "admin")
        wait_for(lambda: self.ask(old, "GET", "/v1/ledger") == 200, "the token to work")
        self.fault("cut peers")
        leader = self.cluster.leader()
        self.assertEqual(self.cluster.request("DELETE", "/v1/tokens/ci", None, leader).status, 200)
        again = {"role": "read", "sha256": "1" * 64}
        self.assertEqual(self.cluster.request("PUT", "/v1/tokens/ci", again, leader).status, 200)
        calls = [("GET", "/v1/backup"), ("GET", "/v1/ledger"), ("GET", "/v1/events"), ("GET", "/v1/tokens"),
                 ("PUT", "/v1/chains/c?dry_run=true", chain("c")), ("PUT", "/v1/chains/c", chain("c")),
                 ("POST", "/v1/maintenance", {"action": "cordon", "nodes": ["edge-1"]}),
                 ("PUT", "/v1/tokens/back-door", {"role": "admin", "sha256": "2" * 64})]
        with ThreadPoolExecutor(len(calls)) as pool:
            answers = [pool.submit(self.ask, old, *call) for call in calls]
            time.sleep(0.3)
            self.fault("restore")
        # On a slow machine the follower gives up on the quorum first.
        self.assertLessEqual({answer.result() for answer in answers}, {401, 503})
        self.assertEqual([token["name"] for token in self.cluster.get("/v1/tokens")["tokens"]], ["ci"])
        self.assertEqual(self.cluster.get("/v1/ledger")["chains"], [])
        self.assertNotIn("cordoned", json.dumps(self.cluster.get("/v1/cluster")))

    def test_a_cut_off_follower_tells_a_named_token_nothing(self):
        old = self.create("old", "read")
        wait_for(lambda: self.ask(old, "GET", "/v1/ledger") == 200, "the token to work")
        self.fault("cut peers")
        leader = self.cluster.leader()
        self.assertEqual(self.cluster.request("DELETE", "/v1/tokens/old", None, leader).status, 200)
        paths = ["/metrics", "/v1/certificates", "/v1/activity", "/v1/cluster", "/v1/timings"]
        with ThreadPoolExecutor(len(paths)) as pool:
            self.assertEqual(set(pool.map(lambda path: self.ask(old, "GET", path), paths)), {503})
            with_file_token = list(pool.map(lambda path: self.ask(self.cluster.read_token, "GET", path), paths))
        self.assertEqual(with_file_token, [200, 503, 200, 200, 503])  # N1516: its revoked keys may be out of date
        self.fault("restore")
        wait_for(lambda: self.ask(old, "GET", "/metrics") == 401, "the revocation")

    def test_n1655_a_new_token_is_read_though_the_file_beside_it_is_refused(self):
        old, fresh, folder = self.cluster.token, "a" * 48, self.cluster.dir / "credentials"
        (folder / "read-token").chmod(0o644)
        (folder / "token").write_text(fresh)
        wait_for(lambda: self.ask(fresh, "GET", "/v1/ledger") == 200, "the new token")
        self.assertEqual(self.ask(old, "GET", "/v1/ledger"), 401)

    def test_n1655_a_refused_file_needs_attention_until_it_is_mended(self):
        def problems():
            return [each for each in self.cluster.get("/v1/cluster")["attention"]
                    if each["kind"] == "refused_credentials"]

        file = self.cluster.dir / "credentials" / "read-token"
        file.chmod(0o644)
        wait_for(problems, "the problem")
        self.assertIn("read-token", str(problems()))
        file.chmod(0o600)
        wait_for(lambda: not problems(), "its end")

    def test_a_controller_that_restarts_alone_can_be_watched_only_with_a_files_token(self):
        old = self.create("old", "read")
        self.cluster.cli("token", "revoke", "old")
        self.cluster.down()
        self.cluster.restart(self.cluster.controller(self.follower))
        wait_for(lambda: self.ask(self.cluster.read_token, "GET", "/metrics") == 200, "the controller")
        self.assertEqual(self.ask(old, "GET", "/metrics"), 503)
