"""The client's retries and failover, against stand-ins for controllers that misbehave on cue."""
import json
import os
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import harness

DONE = (200, {"revision": 1, "parts": []})


class StandIn(ThreadingHTTPServer):
    """Always ready. `answer` gives the status and body for each other request, or None to hang up."""

    def __init__(self, answer, keys):
        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self):
                self.reply((200, {"ready": True}) if self.path.startswith("/healthz") else answer())

            def do_POST(self):
                self.rfile.read(int(self.headers["Content-Length"]))
                keys.append(self.headers["Idempotency-Key"])
                self.reply(answer())

            def reply(self, outcome):
                self.close_connection = outcome is None
                if outcome:
                    body = json.dumps(outcome[1]).encode()
                    self.send_response(outcome[0])
                    self.send_header("Content-Length", str(len(body)))
                    self.end_headers()
                    self.wfile.write(body)

            def log_message(self, *_):
                pass

        super().__init__(("127.0.0.1", 0), Handler)

    def handle_error(self, *_):
        """The client hangs up on probes that it no longer needs."""


class ClientTest(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.keys = []

    def serve(self, answer):
        server = self.enterContext(StandIn(answer, self.keys))
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        self.addCleanup(server.shutdown)
        return f"127.0.0.1:{server.server_port}"

    def silent(self):
        """The kernel accepts its connections, as it does for a paused process."""
        return f"127.0.0.1:{self.enterContext(socket.create_server(('127.0.0.1', 0))).getsockname()[1]}"

    def run_at(self, endpoints, *arguments, expect=0):
        return harness.run(*(arguments or ["cordon", "--node", "n"]), "--endpoints", ",".join(endpoints), expect=expect,
                           env={**os.environ, "HOLLOWMERE_TOKEN": "test"})

    def test_retries_with_the_same_key(self):
        outcomes = iter([(503, {}), None, (429, {}), DONE, DONE])
        endpoints = [self.serve(lambda: next(outcomes)) for _ in range(2)]
        self.run_at(endpoints)
        self.run_at(endpoints)
        self.assertEqual([key == self.keys[0] for key in self.keys], [True, True, True, True, False])

    def test_a_flood_waits_in_the_client_once_it_has_been_told_that_the_controller_is_busy(self):
        refused, until = [], time.monotonic() + 3

        def answer():
            if time.monotonic() > until:
                return 409, {"reason": "no_room", "message": "full"}
            refused.append(1)
            return 429, {"reason": "busy", "message": "later"}

        server = self.enterContext(StandIn(answer, self.keys))
        server.socket.listen(200)
        handler = server.RequestHandlerClass
        handler.do_PUT = handler.do_POST
        handler.do_GET = lambda one: one.reply((200, harness.plant()))
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        self.addCleanup(server.shutdown)
        adds = "".join(json.dumps({"at_ms": 1, "op": "put", "chain": harness.chain(f"c{n}")}) + "\n" for n in range(99))
        self.run_at([f"127.0.0.1:{server.server_port}"], "replay", self.write("adds.jsonl", adds), "--no-events")
        self.assertLess(len(refused), 400)  # one try each, and 50 a second

    def test_the_outcome_stays_unknown_if_a_retry_finds_its_token_revoked(self):
        revoked = (401, {"reason": "unauthorized", "message": "revoked"})
        for answers in [(503, {}), revoked], [None, revoked], [None, (400, {"reason": "bad_input", "message": "no"})]:
            outcomes = iter(answers)
            self.run_at([self.serve(lambda: next(outcomes))], expect=4)

    def test_a_saved_list_takes_its_cycle_from_a_read_that_needs_a_quorum(self):
        outcomes = iter([(200, {"revision": 1, "chains": []}), (200, {"cycle_us": 5000})])
        saved = self.run_at([self.serve(lambda: next(outcomes))], "get", "-o", "json").stdout
        self.assertEqual(json.loads(saved)["cycle_us"], 5000)

    def test_does_not_retry_a_refusal(self):
        self.run_at([self.serve(lambda: (409, {"reason": "no_room", "message": "full"}))], expect=3)
        self.assertEqual(len(self.keys), 1)

    def test_leaves_silent_controllers_without_waiting_for_a_timeout(self):
        endpoints = [self.silent(), self.silent(), self.serve(lambda: DONE)]
        for _ in range(5):
            self.run_at(endpoints, "cordon", "--node", "n", "--request-timeout", "10h")
        self.assertEqual(len(self.keys), 5)

    def test_stays_with_a_controller_that_is_only_slow(self):
        self.run_at([self.serve(lambda: time.sleep(1.5) or DONE) for _ in range(2)])
        self.assertEqual(len(self.keys), 1)

    def test_no_answer_to_a_change_is_an_unknown_outcome(self):
        self.run_at([self.silent()], "cordon", "--node", "n", "--request-timeout", "1s", expect=4)
        self.run_at([self.silent()], "get", "--request-timeout", "200ms", expect=5)

    def test_a_question_that_gets_no_answer_has_changed_nothing(self):
        plant = self.write("plant.json", harness.plant())
        for command in (["what-if", "--node", "n"], ["plant", "-f", plant, "--dry-run"]):
            done = self.run_at([self.silent()], *command, "--request-timeout", "300ms", expect=5)
            self.assertNotIn("have been made", done.stderr)

    def test_busy_does_not_hide_an_earlier_attempt_whose_outcome_is_unknown(self):
        outcomes = iter([(503, {"reason": "no_quorum", "message": "no leader"})])
        endpoint = self.serve(lambda: next(outcomes, (429, {"reason": "busy", "message": "later"})))
        done = self.run_at([endpoint], "cordon", "--node", "n", "--request-timeout", "4s", expect=4)
        self.assertIn("Still trying: no majority", done.stderr)

    def test_what_a_server_says_stays_text(self):
        text = "a\x1b[2J\x9b\r\n\x07\u202eb"
        listed = self.serve(lambda: (200, {"chains": [{"id": text, "state": text, "reason": text, "message": text}]}))
        refused = self.serve(lambda: (409, {"reason": text, "message": text, "chains": [text]}))
        for done in [self.run_at([listed], "get"), self.run_at([listed], "get", "-o", "json"),
                     self.run_at([refused], expect=3)]:
            for line in (done.stdout + done.stderr).split("\n"):
                self.assertTrue(line.isprintable(), repr(line))
        self.assertEqual(json.loads(self.run_at([listed], "get", "-o", "json").stdout)["chains"][0]["id"], text)

    def serve_by_hand(self, respond):
        """`respond` gets the path of each GET but /healthz, and the socket's file."""
        server = self.enterContext(StandIn(None, self.keys))
        ready = server.RequestHandlerClass.do_GET
        server.RequestHandlerClass.do_GET = lambda one: (
            ready(one) if one.path.startswith("/healthz") else respond(one.path, one.wfile))
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        self.addCleanup(server.shutdown)
        return f"127.0.0.1:{server.server_port}"

    def serve_events(self, events):
        """`events` gives the status and the lines of each stream, which then stays open and silent."""
        def respond(path, out):
            status, lines = events() if path.startswith("/v1/events") else (None, [])
            if status == 200:
                out.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
                for line in lines:
                    out.write(b"%x\r\n%s\n\r\n" % (len(line) + 1, line))
            else:
                body = b'{"revision": 9, "chains": [{"id": "listed", "revision": 9}]}'
                out.write(b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s" % (status or 200, len(body), body))
        return self.serve_by_hand(respond)

    def watched(self, endpoints):
        return json.loads(self.run_at(endpoints, "watch", "--after", 1, "--count", 1, "-o", "json").stdout)["id"]

    def test_a_watch_resumes_a_stream_that_has_fallen_silent(self):
        streams = iter([[], [b'{"id":"told","revision":2}']])
        self.assertEqual(self.watched([self.serve_events(lambda: (200, next(streams)))]), "told")

    def test_a_watch_asks_every_controller_before_it_skips_revisions(self):
        restarted = [self.serve_events(lambda: (410, [])) for _ in range(2)]
        whole = self.serve_events(lambda: (200, [b'{"id":"told","revision":2}']))
        self.assertEqual({self.watched([*restarted, whole]) for _ in range(10)}, {"told"})
        self.assertEqual(self.watched([*restarted, self.silent()]), "listed")

    def test_an_answer_that_keeps_coming_is_not_given_up(self):
        def respond(_, out):
            body = b'{"chains": []' + b" " * 30 + b"}"
            out.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body))
            for byte in body:
                time.sleep(0.1)
                out.write(bytes([byte]))
        self.run_at([self.serve_by_hand(respond)], "get", "-o", "json", "--request-timeout", "3s")

    def test_a_lost_first_packet_is_no_sign_that_nobody_is_there(self):
        lossy = self.enterContext(StandIn(lambda: DONE, self.keys))
        lossy.socket.listen(0)
        blocker = socket.create_connection(lossy.server_address)  # the kernel drops every further SYN
        brief = self.enterContext(socket.socket())
        brief.bind(("127.0.0.1", 0))

        def answer_one_probe_and_mend_the_link():
            time.sleep(0.7)
            brief.listen()
            with brief.accept()[0] as probe:
                brief.close()
                if b"/healthz" in probe.recv(4096):
                    probe.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
            time.sleep(0.2)
            blocker.close()
            lossy.socket.listen(8)
            threading.Thread(target=lossy.serve_forever, args=[0.02], daemon=True).start()
            self.addCleanup(lossy.shutdown)

        endpoints = [f"127.0.0.1:{one.getsockname()[1]}" for one in (lossy.socket, brief)]
        threading.Thread(target=answer_one_probe_and_mend_the_link, daemon=True).start()
        self.run_at(endpoints)
        self.assertEqual(len(set(self.keys)), 1)

    def test_bad_endpoints_are_refused(self):
        for endpoint in ("ftp://127.0.0.1:1", "127.0.0.1:0", "http://127.0.0.1:1/v1", "http://user@127.0.0.1:1"):
            self.assertIn("not an endpoint", self.run_at([endpoint], "get", expect=2).stderr)
