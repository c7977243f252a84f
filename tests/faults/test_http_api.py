"""Holds a live cluster to docs/api.md, one sentence at a time, spreading the requests over controllers."""
import itertools
import signal
import tempfile
import threading
import unittest

import arena
from endpoint import Endpoint, wait_for
from local_cluster import LocalCluster

PATIENCE_S = 60
PERIOD_US = 10000


def chain(**changes):
    return {"source": "cam-0", "sink": "plc-0", "deadline_us": 40000, "bytes": 1000, "stages": [], **changes}


def heavy(**changes):
    """Takes more than half of the busy node's one lane."""
    return chain(stages=[{"wcet_us": 6000, "out_bytes": 64, "on": ["busy"]}], **changes)


class ApiTest(unittest.TestCase):
    CONTROLLERS = 3

    @classmethod
    def setUpClass(cls):
        folder = cls.enterClassContext(tempfile.TemporaryDirectory(prefix="hollowmere-api-"))
        cls.cluster = cls.enterClassContext(LocalCluster(folder, arena.plant(), cls.CONTROLLERS))
        cls.turns = itertools.cycle(range(cls.CONTROLLERS))

    def send(self, method, path, body=None, headers=None, to=None):
        endpoint = self.cluster.access.endpoint(next(self.turns) if to is None else to)
        self.addCleanup(endpoint.close)
        return endpoint.call(method, path, body, headers, PATIENCE_S)

    def expect(self, code, method, path, body=None, headers=None, to=None):
        reply = self.send(method, path, body, headers, to)
        self.assertEqual(reply.code, code, f"{method} {path}: {reply.body}")
        if code >= 400:
            self.assertTrue(reply.body["reason"] and reply.body["message"], reply.body)
        return reply.body

    def put(self, name, spec, query="", code=200, headers=None):
        return self.expect(code, "PUT", f"/v1/chains/{name}{query}", {"id": name, **spec}, headers)

    def run_chain(self, name, spec):
        """Gives the status once it will change no more."""
        self.assertEqual(self.put(name, spec, "?wait=running")["state"], "running")
        self.until(lambda: len(self.get(name)["grants"]) == 1 + spec.get("standby", False))
        return self.get(name)

    def get(self, name, code=200):
        return self.expect(code, "GET", f"/v1/chains/{name}")

    def ledger(self):
        return self.expect(200, "GET", "/v1/ledger")

    def events(self, after, until):
        endpoint = self.cluster.access.endpoint(next(self.turns))
        self.addCleanup(endpoint.close)
        code, lines = endpoint.open_stream(f"/v1/events?after={after}", PATIENCE_S)
        self.assertEqual(code, 200)
        return list(itertools.islice((line for line in lines if "id" in line), until - after))

    def until(self, condition):
        value = wait_for(condition, PATIENCE_S)
        self.assertTrue(value, "waited in vain")
        return value

    def tearDown(self):
        for status in self.ledger()["chains"]:
            self.expect(200, "DELETE", f"/v1/chains/{status['id']}")
        self.until(lambda: not any(status["grants"] for status in self.ledger()["chains"]))


class Requests(ApiTest):
    def test_each_request_but_healthz_needs_the_token(self):
        before = self.ledger()
        calls = [("PUT", "/v1/chains/x", {"id": "x", **chain()}), ("DELETE", "/v1/chains/x", None),
                 ("POST", "/v1/changeovers", {"changes": []}),
                 *(("GET", f"/v1/{name}", None) for name in
                   ["chains", "chains/x", "ledger", "events?after=0", "delivery", "cluster", "plant", "backup"])]
        token = self.cluster.access.token
        for url, wrong in itertools.product(self.cluster.access.urls, [None, token[:-1], token + "0"]):
            stranger = Endpoint(url, wrong, self.cluster.access.authority)
            self.addCleanup(stranger.close)
            self.assertEqual(stranger.call("GET", "/healthz").code, 200)
            for call in calls:
                self.assertEqual(stranger.call(*call).code, 401, call)
        self.assertEqual(self.ledger(), before)

    def test_bad_input_names_its_field_and_changes_nothing(self):
        before = self.ledger()
        stage = {"wcet_us": 100, "out_bytes": 1}
        for named, spec in [("colour", chain(colour="red")), ("source", chain(source="nowhere")),
                            ("sink", chain(sink="east")), ("bytes", chain(bytes=-1)), ("bytes", chain(bytes="9")),
                            ("bytes", chain(bytes=2 ** 70)), ("deadline_us", chain(deadline_us=1.5)),
                            ("period_us", chain(period_us=130)), ("period_us", chain(period_us=15000)),
                            ("release_us", chain(release_us=PERIOD_US)), ("release_us", chain(release_us=1)),
                            ("max_miss", chain(max_miss=0.001)), ("priority", chain(priority=10)),
                            ("stages", chain(stages=[stage] * 9)), ("id", chain(id="another")),
                            ("wcet_us", chain(stages=[{"out_bytes": 1}]))]:
            with self.subTest(spec):
                self.assertIn(named, str(self.put("bad", spec, code=400)))
        for body in [b"", b"{", b"[]", b"null", b'{"id": "\xff"}']:
            self.expect(400, "PUT", "/v1/chains/bad", body)
        self.put("bad", chain(), code=400, headers={"If-Match": "soon"})
        self.expect(400, "GET", "/v1/events?after=-1")
        for body in [b"[" * 10000, b" " * (70 << 20)]:
            self.expect(413, "PUT", "/v1/chains/bad", body)
        self.assertEqual(self.ledger(), before)

    def test_an_unknown_id_is_404_with_the_ledgers_revision(self):
        revision = self.run_chain("known", chain())["revision"]
        for method in ["GET", "DELETE"]:
            self.assertEqual(self.expect(404, method, "/v1/chains/unknown")["revision"], revision)

    def test_a_dry_run_reserves_nothing(self):
        before = self.ledger()
        self.assertTrue(self.put("dry", heavy(), "?dry_run=true")["grants"])
        self.assertEqual(self.ledger(), before)
        self.get("dry", 404)

    def test_refusals_tell_their_causes_apart(self):
        self.run_chain("first", heavy())
        before = self.ledger()
        no_room = self.put("second", heavy(), code=409)
        impossible = self.put("second", chain(deadline_us=200), code=409)
        self.assertIn("busy", str(no_room))
        self.assertEqual(self.ledger(), before)
        self.run_chain("pinned", arena.local_chain(on=["spare-1"]) | {"deadline_us": 40000})
        agent = self.cluster.agent_of("spare-1")
        agent.send(signal.SIGSTOP)
        self.addCleanup(agent.send, signal.SIGCONT)
        self.until(lambda: self.get("pinned")["state"] == "revoked")
        revoked = self.get("pinned")
        self.assertTrue(revoked["reason"] and revoked["message"] and not revoked["grants"], revoked)
        unhealthy = self.put("second", revoked["spec"] | {"id": "second"}, code=409)
        self.assertEqual(len({error["reason"] for error in [no_room, impossible, unhealthy]}), 3)
        agent.send(signal.SIGCONT)
        self.until(lambda: self.send("PUT", "/v1/chains/pinned", revoked["spec"]).code == 200)

    def test_a_refused_move_leaves_the_chain_as_it_was_and_interrupt_reuses_its_budget(self):
        """In another phase, the new grant can share no slot with the old one."""
        before = self.run_chain("big", heavy(release_us=0))
        moved = heavy(bytes=2000, release_us=5000)
        self.put("big", moved, code=409)
        self.assertEqual(self.get("big"), before)
        self.assertEqual(self.put("big", moved, "?interrupt=true&wait=running")["spec"]["bytes"], 2000)

    def test_a_move_lists_the_old_grant_with_its_spec(self):
        before = self.run_chain("moving", chain())
        moved = self.put("moving", chain(sink="plc-1"))
        self.assertEqual(moved["state"], "admitted")
        self.assertCountEqual([grant.get("spec") for grant in moved["grants"]], [before["spec"], None])

    def test_a_retired_status_stays_until_a_new_put(self):
        self.run_chain("again", chain())
        self.assertEqual(self.expect(200, "DELETE", "/v1/chains/again")["state"], "retired")
        self.until(lambda: not self.get("again")["grants"])
        self.assertEqual(self.expect(200, "DELETE", "/v1/chains/again"), self.get("again"))
        self.run_chain("again", chain())

    def test_a_fixed_phase_is_kept_and_a_standby_shares_it(self):
        spec = arena.local_chain(needs=["spare"]) | {"deadline_us": 40000, "release_us": 1250, "standby": True}
        grants = self.run_chain("twins", spec)["grants"]
        self.assertEqual([grant["release_us"] for grant in grants], [1250, 1250])
        self.assertEqual(len({hop["node"] for grant in grants for hop in grant["hops"] if "node" in hop}), 2)

    def test_the_first_decision_for_a_key_stands(self):
        admitted = self.put("keyed", heavy(), headers={"Idempotency-Key": "yes"})
        refused = self.put("late", heavy(), code=409, headers={"Idempotency-Key": "no"})
        self.expect(404, "DELETE", "/v1/chains/later", headers={"Idempotency-Key": "absent"})
        self.run_chain("later", chain())
        self.expect(200, "DELETE", "/v1/chains/keyed")
        self.until(lambda: not self.get("keyed")["grants"])
        before = self.ledger()
        for _ in range(3):
            self.assertEqual(self.put("keyed", heavy(), headers={"Idempotency-Key": "yes"}), admitted)
        for _ in range(3):
            self.assertEqual(self.put("late", heavy(), code=409, headers={"Idempotency-Key": "no"}), refused)
        self.expect(404, "DELETE", "/v1/chains/later", headers={"Idempotency-Key": "absent"})
        other = self.send("PUT", "/v1/chains/other", {"id": "other", **chain()}, {"Idempotency-Key": "yes"})
        self.assertIn(other.code, range(400, 500), "a key was taken for another request's")
        self.assertEqual(self.ledger(), before)

    def test_a_late_retry_does_not_undo_a_later_plant_change(self):
        for lanes, key in [(1, "same"), (2, "grow"), (1, "same")]:
            self.expect(200, "PUT", "/v1/plant", arena.plant(busy_lanes=lanes), {"Idempotency-Key": key})
        self.addCleanup(self.expect, 200, "PUT", "/v1/plant", arena.plant())
        self.run_chain("one", heavy())
        self.run_chain("two", heavy())
        self.assertLessEqual({"one", "two"}, set(
            self.expect(409, "PUT", "/v1/plant", arena.plant(), {"Idempotency-Key": "shrink"})["chains"]))
        self.tearDown()
        self.expect(409, "PUT", "/v1/plant", arena.plant(), {"Idempotency-Key": "shrink"})
        self.expect(200, "PUT", "/v1/plant", arena.plant())
        self.expect(200, "PUT", "/v1/plant", arena.plant(busy_lanes=2), {"Idempotency-Key": "grow"})
        self.put("one", heavy())
        self.put("two", heavy(), code=409)

    def test_a_late_retry_does_not_undo_a_later_uncordon(self):
        for action in ["cordon", "uncordon", "cordon"]:
            body = {"action": action, "nodes": ["busy"]}
            self.expect(200, "POST", "/v1/maintenance", body, {"Idempotency-Key": action})
        self.addCleanup(self.expect, 200, "POST", "/v1/maintenance", {"action": "uncordon", "nodes": ["busy"]})
        self.put("allowed", heavy())

    def test_a_retry_that_waits_gets_its_own_spec_not_a_later_one(self):
        first = self.put("waited", chain(), "?wait=running", headers={"Idempotency-Key": "waited"})
        self.run_chain("waited", chain(bytes=2000))
        again = self.put("waited", chain(), "?wait=running", headers={"Idempotency-Key": "waited"})
        self.assertEqual(again["spec"], first["spec"])

    def test_if_match_guards_puts_and_retires(self):
        status = self.run_chain("guarded", chain())
        stale, current = {"If-Match": str(status["revision"] - 1)}, {"If-Match": str(status["revision"])}
        self.put("guarded", chain(bytes=2000), code=412, headers=stale)
        self.expect(412, "DELETE", "/v1/chains/guarded", headers=stale)
        self.assertEqual(self.get("guarded"), status)
        self.put("guarded", chain(bytes=2000), headers=current)
        self.expect(412, "DELETE", "/v1/chains/guarded", headers=current)

    def changeover(self, code, atomic, *changes):
        changes = [{"op": "retire", "id": change} if isinstance(change, str) else {"op": "put", "chain": change}
                   for change in changes]
        return self.expect(code, "POST", "/v1/changeovers", {"changes": changes, "atomic": atomic})

    def test_a_changeover_answers_each_change(self):
        results = self.changeover(200, False, chain(id="fits"), chain(id="hasty", deadline_us=200))["results"]
        self.assertEqual(results[0]["state"], "admitted")
        self.assertTrue(results[1]["reason"] and "state" not in results[1])
        self.get("hasty", 404)

    def test_an_atomic_changeover_is_all_or_none_and_frees_first(self):
        self.run_chain("old", heavy())
        before = self.ledger()
        self.changeover(409, True, "old", heavy(id="new"), heavy(id="too-many"))
        self.assertEqual(self.ledger(), before)
        self.changeover(200, True, heavy(id="new"), chain(id="small"), "old")
        first, *rest = self.events(before["revision"], before["revision"] + 3)
        self.assertEqual((first["id"], first["state"], first["grants"]), ("old", "retired", []))
        self.assertCountEqual([status["id"] for status in rest], ["new", "small"])

    def test_one_stale_condition_stops_an_atomic_changeover_and_only_itself_in_another(self):
        revision = self.run_chain("held", chain())["revision"]
        changes = [{"op": "put", "chain": chain(id="fresh"), "if_match": 0},
                   {"op": "retire", "id": "held", "if_match": revision - 1}]
        error = self.expect(412, "POST", "/v1/changeovers", {"atomic": True, "changes": changes})
        self.assertEqual((error["change"], error["id"]), (1, "held"))
        self.expect(412, "POST", "/v1/changeovers", {"changes": changes}, {"If-Match": str(revision - 1)})
        self.assertEqual(self.ledger()["revision"], revision)
        results = self.expect(200, "POST", "/v1/changeovers", {"changes": changes})["results"]
        self.assertEqual((results[0]["state"], results[1]["reason"]), ("admitted", "stale_revision"))
        self.put("fresh", chain(bytes=2000), code=412, headers={"If-Match": "0"})

    def test_an_atomic_changeover_can_retire_a_chain_and_put_it_in_its_own_room(self):
        self.run_chain("same", heavy())
        retired, admitted = self.changeover(200, True, "same", heavy(id="same", bytes=2000))["results"]
        self.assertEqual((retired["state"], admitted["state"]), ("retired", "admitted"))
        self.assertEqual(admitted["revision"], retired["revision"] + 1)
        self.until(lambda: self.get("same")["state"] == "running")

    def test_the_read_only_token_changes_nothing(self):
        self.run_chain("seen", chain())
        before = self.ledger()
        token = (self.cluster.folder / "cluster/credentials/client/read-token").read_text().strip()
        viewer = Endpoint(self.cluster.access.urls[0], token, self.cluster.access.authority)
        self.addCleanup(viewer.close)
        for call in [("PUT", "/v1/chains/x", {"id": "x", **chain()}), ("DELETE", "/v1/chains/seen"),
                     ("POST", "/v1/changeovers", {"changes": [{"op": "retire", "id": "seen"}]}),
                     ("POST", "/v1/maintenance", {"action": "drain", "nodes": ["west"]}),
                     ("PUT", "/v1/plant", arena.plant(busy_lanes=2)), ("GET", "/v1/backup")]:
            self.assertEqual(viewer.call(*call).code, 403, call)
        lost = viewer.call("POST", "/v1/what-if", {"links": ["backbone"]}).body["lost"]
        self.assertEqual([one["id"] for one in lost], ["seen"])
        self.assertEqual(viewer.call("GET", "/v1/ledger").body, before)

    def test_pages_list_each_chain_once(self):
        names = [f"page-{i}" for i in range(7)]
        for name in names:
            self.run_chain(name, chain())
        listed, query = [], "/v1/chains?state=running&limit=3"
        page = self.expect(200, "GET", query, to=0)
        while listed.extend(page["chains"]) or page["next"]:
            page = self.expect(200, "GET", f"{query}&page={page['next']}", to=0)
        self.assertCountEqual([status["id"] for status in listed], names)

    def test_every_controller_reports_delivery_and_health(self):
        self.run_chain("measured", chain())

        def measured(index):
            chains = self.expect(200, "GET", "/v1/delivery", to=index)["chains"]
            return next((one for one in chains if one["id"] == "measured" and one["on_time"]), None)

        for index in range(3):
            report = self.until(lambda: measured(index))
            self.assertGreaterEqual(report["missed"].keys(), {"jitter", "no_grant", "host_lag", "lost"})
            self.assertEqual(report["cycles"], report["on_time"] + sum(report["missed"].values()))
            self.assertIn("longest_gap_cycles", report)
            cluster = self.expect(200, "GET", "/v1/cluster", to=index)
            self.assertEqual((len(cluster["controllers"]), len(cluster["agents"])), (3, len(self.cluster.agents)))


class AwayControllers(ApiTest):
    def test_a_watcher_can_resume_on_a_controller_that_is_behind(self):
        behind = (self.cluster.leader() + 1) % 3
        self.cluster.controllers[behind].command("cut peers")
        revision = self.expect(200, "PUT", "/v1/chains/ahead", {"id": "ahead", **chain()}, to=behind - 1)["revision"]
        threading.Timer(0.1, self.cluster.controllers[behind].command, ["restore"]).start()
        endpoint = self.cluster.access.endpoint(behind)
        self.addCleanup(endpoint.close)
        self.assertIn(endpoint.open_stream(f"/v1/events?after={revision}", PATIENCE_S)[0], (200, 503))
        self.until(lambda: not self.cluster.idle_controllers())

    def test_no_quorum_is_503_and_a_retry_with_the_same_key_settles_it(self):
        self.run_chain("kept", chain())
        for process in self.cluster.controllers[1:]:
            process.send(signal.SIGSTOP)
        key, doubtful = {"Idempotency-Key": "once"}, {"id": "doubtful", **heavy()}
        self.expect(503, "PUT", "/v1/chains/doubtful", doubtful, key, to=0)
        self.expect(503, "GET", "/v1/chains/kept", to=0)
        self.until(lambda: self.expect(200, "GET", "/v1/cluster", to=0)["leader"] is None)
        for process in self.cluster.controllers[1:]:
            process.send(signal.SIGCONT)
        self.until(lambda: not self.cluster.idle_controllers())
        self.expect(200, "PUT", "/v1/chains/doubtful", doubtful, key)
        self.assertEqual(self.get("kept")["state"], "running")
