"""No request slips past its condition or its token, nothing in it is ignored, and no idle client stops a controller."""
import os
import resource
import select
import socket
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import harness
from harness import chain, edge_nodes, wait_for


def puts(*specs, **fields):
    return {"changes": [{"op": "put", "chain": spec} for spec in specs], **fields}


class Conditions(harness.TestCase):
    def at_rest(self, cluster):
        """The header for the ledger's present revision."""
        def revision():
            ledger = cluster.get("/v1/ledger")
            phases = {grant["phase"] for status in ledger["chains"] for grant in status["grants"]}
            return phases <= {"active"} and str(ledger["revision"])
        return {"If-Match": wait_for(revision, "the chains to run")}

    def test_of_two_changeovers_at_one_revision_one_is_made(self):
        cluster = self.start(traffic=0, agents=1)
        for name in "ab":
            cluster.put(chain(name))
        with ThreadPoolExecutor() as pool:
            for turn in range(10):
                header = self.at_rest(cluster)
                bodies = [puts(chain("a"), chain("b", labels={"by": f"{client}-{turn}"})) for client in (0, 1)]
                replies = list(pool.map(lambda n: cluster.request("POST", "/v1/changeovers", bodies[n], n, header),
                                        (0, 1)))
                statuses = [reply.status for reply in replies]
                self.assertLessEqual(statuses.count(200), 1)
                if sorted(statuses) == [200, 412]:
                    self.assertEqual(cluster.status("b")["spec"]["labels"], {"by": f"{statuses.index(200)}-{turn}"})
        header = {**self.at_rest(cluster), "Idempotency-Key": "k"}
        first, again = (cluster.request("POST", "/v1/changeovers", puts(chain("a"), chain("c"), chain("d")), 0, header)
                        for _ in range(2))
        self.assertEqual([result["id"] for result in first.body["results"]], ["a", "c", "d"])
        self.assertEqual(again.body, first.body)

    def test_a_changeovers_own_moves_do_not_make_it_stale(self):
        for atomic in (True, False):
            cluster = self.start(harness.plant(edges=2, lanes=1), controllers=1, agents=1, traffic=0)
            held = edge_nodes(cluster.put(chain("other", 8000)))
            reply = cluster.request("POST", "/v1/changeovers?make_room=true",
                                    puts(chain("new", 8000, held), atomic=atomic), 0, self.at_rest(cluster))
            self.assertEqual((reply.status, reply.body.get("moved")), (200, ["other"]), reply.body)
            self.assertEqual(edge_nodes(reply.body["results"][0]), held)

    def test_a_retired_chain_is_read_again_after_a_new_cycle(self):
        """N1521: the client's copy leaves the period to a cycle that the plant no longer has."""
        cluster = self.start(harness.plant(cycle_us=10_000, hyperperiod_us=10_000), controllers=1, agents=1, traffic=0)
        cluster.put(chain("a"))
        cluster.call("DELETE", "/v1/chains/a")
        wait_for(lambda: not cluster.status("a")["grants"], "it to drain")
        header = {"If-None-Match": f'"{cluster.status("a")["revision"]}"'}
        cluster.call("PUT", "/v1/plant", harness.plant(cycle_us=5_000, hyperperiod_us=10_000))
        reply = cluster.request("GET", "/v1/chains/a", None, 0, header)
        self.assertEqual(reply.status, 200)
        self.assertEqual(reply.body["spec"]["period_us"], 10_000)

    def test_a_follower_that_lags_reads_requests_against_the_newest_plant(self):
        def layout(zones, cycle_us):
            plant = harness.plant(edges=2, cycle_us=cycle_us, hyperperiod_us=10_000)
            for node, zone in zip((node for node in plant["nodes"] if node["kind"] == "edge"), zones):
                node["zone"] = zone
            return plant

        def tell(line):
            with socket.socket(socket.AF_UNIX) as door:
                door.connect(cluster.controller(follower)["fault_socket"])
                door.sendall(line + b"\n")
                door.recv(1000)

        def send(call):
            return wait_for(lambda: (reply := cluster.request(*call, follower)).status < 429 and reply, "an answer")

        cluster = self.start(layout(["old", "new"], 10_000), traffic=0, agents=1)
        cluster.put(chain("same"))
        cluster.wait_ready()
        follower = (cluster.leader() + 1) % 3
        tell(b"cut peers")
        cluster.call("PUT", "/v1/plant", layout(["new", "old"], 5000))
        with ThreadPoolExecutor() as pool:
            replies = pool.map(send, [("POST", "/v1/maintenance", {"action": "cordon", "zones": ["old"]}),
                                      ("PUT", "/v1/chains/a", chain("a")), ("PUT", "/v1/chains/same", chain("same")),
                                      ("POST", "/v1/changeovers", puts(chain("b")))])
            time.sleep(0.1)
            tell(b"restore")
            self.assertEqual([reply.status for reply in replies], [200] * 4)
        self.assertEqual([part["node"] for part in cluster.get("/v1/maintenance")["parts"]], ["edge-2"])
        self.assertEqual([cluster.status(name)["spec"].get("period_us") for name in ("a", "b", "same")], [None] * 3)

    def test_a_body_that_a_call_does_not_take_is_refused(self):
        cluster = self.start(controllers=1, agents=1)
        cluster.put(chain("a"))
        for method, path in (("DELETE", "/v1/chains/a"), ("POST", "/v1/rebalance"), ("GET", "/v1/chains"),
                             ("DELETE", "/v1/changeovers/2099-01-01T00:00:00Z"), ("DELETE", "/v1/tokens/t")):
            self.assertIn("takes no body", cluster.call(method, path, {"dry_run": True}, expect=400)["message"])
        since = {"If-Unmodified-Since": "Thu, 01 Jan 1970 00:00:00 GMT"}
        self.assertEqual(cluster.request("DELETE", "/v1/chains/a", None, 0, since).status, 400)
        self.assertNotEqual(cluster.status("a")["state"], "retired")
        self.assertEqual(cluster.call("DELETE", "/v1/chains/a", {})["state"], "retired")

    def test_the_token_that_a_user_names_is_used(self):
        cluster = self.start(controllers=1, agents=1)
        cluster.put(chain("a"))
        reader = {**os.environ, "HOLLOWMERE_DIR": str(cluster.dir), "HOLLOWMERE_TOKEN": cluster.read_token}
        self.assertIn("forbidden", harness.run("retire", "a", env=reader, expect=5).stderr)
        self.assertIn("different tokens", cluster.cli("retire", "a", env=reader, expect=2).stderr)
        cluster.cli("retire", "a", env={**reader, "HOLLOWMERE_TOKEN": cluster.token})


class Descriptors(harness.TestCase):
    def test_n2594_nobody_is_turned_away_for_a_late_greeting_while_files_are_left(self):
        cluster = self.start(controllers=1, agents=1)
        resource.prlimit(cluster.controller(0)["pid"], resource.RLIMIT_NOFILE, (800, 800))
        host, port = cluster.manifest["members"].rsplit(":", 1)
        first, *_, last = [self.enterContext(socket.create_connection((host, int(port)))) for _ in range(300)]
        last.shutdown(socket.SHUT_WR)
        self.assertEqual(last.recv(1), b"")  # so all have been accepted
        self.assertEqual(select.select([first], [], [], 0)[0], [])

    def test_idle_connections_leave_the_store_its_files(self):
        cluster = self.start(controllers=1, agents=1)
        pid, limit = cluster.controller(0)["pid"], 200
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limit))
        kept = self.enterContext(socket.create_connection(("127.0.0.1", urllib.parse.urlsplit(cluster.urls[0]).port)))
        host, port = cluster.manifest["members"].rsplit(":", 1)
        for address in ((host, int(port)), kept.getpeername()):
            for _ in range(limit):
                self.enterContext(socket.create_connection(address))
        time.sleep(1)
        self.assertLessEqual(len(os.listdir(f"/proc/{pid}/fd")), limit - 10)
        kept.sendall(f"GET /v1/delivery HTTP/1.1\r\nAuthorization: Bearer {cluster.token}\r\n\r\n".encode())
        self.assertIn(b" 200 ", kept.recv(100))
