"""The HTTP API on a real cluster. Every exchange here is also held against the server's own OpenAPI description."""
import json
import re
import subprocess
import sys
import tempfile
import time
import unittest
import urllib.parse
from pathlib import Path

import harness
from harness import chain, edge_nodes, wait_for
from openapi_check import Description

EXAMPLES = Path(__file__).parents[2] / "examples"


def put(name, **fields):
    return {"op": "put", "chain": chain(name, **fields)}


def retire(name):
    return {"op": "retire", "id": name}


class ApiTest(unittest.TestCase):
    """The tests share one cluster, and each leaves it empty."""

    @classmethod
    def setUpClass(cls):
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="hollowmere-test-")))
        # With one agent, a busy machine raises no false alarm that would add revisions.
        cls.cluster = cls.enterClassContext(harness.Cluster(folder, harness.plant(), agents=1))
        cls.description = Description(cls.cluster.get("/v1/openapi.json"))

    def tearDown(self):
        self.cluster.call("POST", "/v1/maintenance", {"action": "uncordon", "zones": ["hall"]})
        changes = [retire(status["id"]) for status in self.cluster.get("/v1/ledger")["chains"]]
        self.cluster.call("POST", "/v1/changeovers", {"changes": changes})
        wait_for(lambda: not self.cluster.get("/v1/ledger")["chains"], "the old grants to drain")

    def send(self, method, path, body=None, expect=200, controller=0, **headers):
        headers = {name.replace("_", "-"): str(value) for name, value in headers.items()}
        reply = self.cluster.request(method, path, body, controller, headers)
        self.assertEqual(reply.status, expect, reply.body)
        if operation := self.description.find(method, path):
            faults = self.description.answer_faults(operation, reply.status, reply.headers["Content-Type"], reply.body)
            if body is not None and reply.status == 200:
                faults += self.description.request_faults(operation, body)
            self.assertEqual(faults, [], f"{method} {path}")
        self.headers = reply.headers
        return reply.body

    def run_chain(self, name, **fields):
        path = f"/v1/chains/{urllib.parse.quote(name, safe='')}?wait=running"
        return harness.as_read(self.send("PUT", path, chain(name, **fields)))

    def change(self, changes, query="", atomic=False, **options):
        return self.send("POST", "/v1/changeovers" + query, {"changes": changes, "atomic": atomic}, **options)

    def ids(self, query=""):
        return [status["id"] for status in self.send("GET", "/v1/chains?" + query)["chains"]]

    def test_a_chain_is_admitted_moved_and_retired_through_any_controller(self):
        name = "caméra 1/a+b?%"
        path = "/v1/chains/" + urllib.parse.quote(name, safe="")
        first = self.run_chain(name, on=["edge-1"])
        self.assertEqual((first["id"], first["state"]), (name, "running"))
        self.assertEqual(self.headers["ETag"], f'"{first["revision"]}"')
        self.assertEqual(self.send("GET", path, controller=1), first)
        self.send("GET", path, expect=304, If_None_Match=self.headers["ETag"])
        moved = self.send("PUT", path, chain(name, on=["edge-2"]), controller=2, If_Match=first["revision"])
        self.assertEqual(edge_nodes(moved), ["edge-2", "edge-1"])
        self.send("DELETE", path, expect=412, If_Match=f'"{first["revision"]}"')
        self.assertEqual(self.send("DELETE", path)["state"], "retired")
        self.assertGreater(self.send("GET", "/v1/chains/nobody", expect=404)["revision"], moved["revision"])

    def test_a_change_is_never_made_against_its_condition(self):
        path = "/v1/chains/once"
        self.send("PUT", path + "?wait=running", chain("once"), If_None_Match="*")
        ledger, plant = self.send("GET", "/v1/ledger"), self.send("GET", "/v1/plant")
        self.send("PUT", path, chain("once", bytes=1), expect=412, If_None_Match="*")
        self.send("DELETE", path, expect=412, If_None_Match="*")
        self.send("PUT", "/v1/plant", {**plant, "name": "other"}, expect=412, If_None_Match="*")
        self.send("DELETE", path, expect=400, If_None_Match=f'"{ledger["revision"]}"')
        self.change([retire("once")], expect=400, If_None_Match="*")
        self.send("POST", "/v1/maintenance", {"action": "drain", "zones": ["hall"]}, expect=400, If_None_Match="*")
        self.assertEqual(self.send("GET", "/v1/ledger"), ledger)

    def test_a_read_takes_lists_of_tags(self):
        revision = self.run_chain("read")["revision"]
        for path in ("/v1/chains/read", "/v1/ledger"):
            for tags in ("*", f'W/"{revision}"', f'"0", "{revision}"'):
                self.send("GET", path, expect=304, If_None_Match=tags)
            self.send("GET", path, If_None_Match='"0"', If_Match=f'"0", "{revision}"')
            self.send("GET", path, expect=412, If_Match='"0"')

    def test_the_first_decision_for_a_key_stands(self):
        first = self.send("PUT", "/v1/chains/keyed", chain("keyed"), Idempotency_Key="one")
        self.send("DELETE", "/v1/chains/keyed")
        reordered = dict(reversed(chain("keyed").items()))
        self.assertEqual(self.send("PUT", "/v1/chains/keyed", reordered, controller=1, Idempotency_Key="one"), first)
        self.assertEqual(self.send("GET", "/v1/chains/keyed")["state"], "retired")
        clash = self.send("PUT", "/v1/chains/keyed", chain("keyed", bytes=1), expect=409, Idempotency_Key="one")
        self.assertEqual(clash["reason"], "key_reused")

    def test_a_retry_that_waits_never_gets_the_status_of_another_spec(self):
        path = "/v1/chains/shared?wait=running"
        first = self.send("PUT", path, chain("shared"), Idempotency_Key="mine")
        self.run_chain("shared", bytes=500)
        self.assertEqual(self.send("PUT", path, chain("shared"), Idempotency_Key="mine")["spec"], first["spec"])

    def test_refusals_and_dry_runs_change_nothing(self):
        before = self.send("GET", "/v1/ledger")
        for query in ("", "?dry_run=true"):
            refusal = self.send("PUT", "/v1/chains/tight" + query, chain("tight", deadline_us=500), expect=409)
            self.assertEqual(refusal["reason"], "impossible")
            self.assertGreater(refusal["best_deadline_us"], 500)
        self.assertEqual(self.send("PUT", "/v1/chains/dry?dry_run=true", chain("dry"))["revision"], 0)
        plan = self.change([put("a"), put("b", deadline_us=500), retire("none")], "?dry_run=true")["results"]
        self.assertEqual([result.get("reason") for result in plan], [None, "impossible", "not_found"])
        self.change([put("a")], "?dry_run=true", expect=412, If_Match=before["revision"] + 1)
        self.assertEqual(self.send("GET", "/v1/ledger"), before)

    def test_bad_input_names_its_field_and_changes_nothing(self):
        for method, path, body, field in [
            ("PUT", "/v1/chains/a", chain("a", source="nowhere"), "source"),
            ("PUT", "/v1/chains/a", chain("a", colour="red"), "colour"),
            ("PUT", "/v1/chains/a", chain("b"), "id"),
            ("PUT", "/v1/chains/a?wait=ever", chain("a"), "wait"),
            ("PUT", "/v1/chains/a?dryrun=true", chain("a"), "dryrun"),
            ("PUT", "/v1/chains/%2E%2E", chain(".."), "id"),
            ("GET", "/v1/chains/%ff", None, "id"),
            ("GET", "/v1/chains?state=asleep", None, "state"),
            ("GET", "/v1/chains?node=nowhere", None, "node"),
            ("GET", "/v1/events?after=-1", None, "after"),
            ("POST", "/v1/changeovers", {"changes": [put("a"), put("b", bytes=-1)]}, "changes[1].chain.bytes"),
            ("POST", "/v1/changeovers", {"changes": [put("a"), put("a")], "atomic": True}, "changes[1]"),
            ("POST", "/v1/what-if", {"nodes": ["edge-1", "nowhere"]}, "nodes[1]"),
        ]:
            with self.subTest(path=path, field=field):
                self.assertEqual(self.send(method, path, body, expect=400)["field"], field)
        self.send("PUT", "/v1/chains/a", b'{"id": ', expect=400)
        self.send("PUT", "/v1/chains/a", b" " * (2 << 20), expect=413)
        self.assertEqual(self.ids(), [])

    def test_a_changeover_keeps_each_ids_order_and_can_be_sent_again(self):
        changes = [put("x"), put("y", deadline_us=500), retire("x"), put("x", bytes=100), put("z"), retire("z")]
        revision = self.send("GET", "/v1/ledger")["revision"]
        options = {"Idempotency_Key": "shift", "If_Match": revision}
        results = self.change(changes, **options)["results"]
        self.assertEqual([result.get("state") for result in results],
                         ["admitted", None, "retired", "admitted", "admitted", "retired"])
        self.assertEqual(self.change(changes, controller=1, **options)["results"], results)
        self.assertEqual(self.cluster.status("x")["spec"]["bytes"], 100)
        self.change(changes[:1], expect=409, **options)
        self.change([put("late")], expect=412, If_Match=revision)
        self.assertEqual(self.change([])["results"], [])
        self.assertEqual(self.change([put("w")], "?wait=running")["results"][0]["state"], "running")

    def test_an_atomic_changeover_is_all_or_none(self):
        old = self.run_chain("old")
        refusal = self.change([retire("old"), put("a"), put("b", deadline_us=500)], atomic=True, expect=409)
        self.assertEqual((refusal["change"], refusal["id"], refusal["reason"]), (2, "b", "impossible"))
        self.assertEqual(self.change([put("a"), retire("none")], atomic=True, expect=409)["change"], 1)
        stale = self.change([put("a"), {**put("old"), "if_match": 0}], atomic=True, expect=412)
        self.assertEqual(stale["id"], "old")
        self.assertNotIn("change", self.change([put("a")], atomic=True, expect=412, If_Match=0))
        at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))
        timed = {"at": at, "changes": [put("a"), {**put("old", bytes=1), "interrupt": True}]}
        gap = self.send("POST", "/v1/changeovers", timed, expect=400)
        self.assertEqual(gap["field"], "changes[1].interrupt")
        self.assertEqual(self.send("GET", "/v1/ledger")["chains"], [old])
        results = self.change([put("a"), retire("old"), put("b")], atomic=True)["results"]
        self.assertEqual([result["revision"] - old["revision"] for result in results], [2, 1, 3])

    def test_lists_filter_and_keep_their_pages_at_one_revision(self):
        self.change([put("a1", on=["edge-1"]), put("a2", on=["edge-2"], source="cam-2"), put("b1", stages=[])],
                    "?wait=running")
        for query, wanted in [("", "a1 a2 b1"), ("prefix=a", "a1 a2"), ("node=edge-2", "a2"), ("zone=hall", "a1 a2"),
                              ("link=cam-1:cell", "a1 b1"), ("source=cam-2", "a2"), ("sink=cam-1", ""),
                              ("state=revoked,running&prefix=b", "b1"), ("state=displaced", "")]:
            self.assertEqual(self.ids(query), wanted.split(), query)
        first = self.send("GET", "/v1/chains?limit=2")
        self.run_chain("a3")
        second = self.send("GET", f"/v1/chains?limit=2&page={first['next']}")
        self.assertEqual((second["revision"], second["total"], second["next"]), (first["revision"], 3, None))
        self.assertEqual([status["id"] for status in first["chains"] + second["chains"]], ["a1", "a2", "b1"])
        self.send("GET", f"/v1/chains?limit=2&page={first['next']}", controller=1, expect=410)
        self.send("DELETE", "/v1/chains/a3")
        wait_for(lambda: self.ids("prefix=a3") == [], "its grant to drain")
        self.assertEqual(self.ids("state=retired&prefix=a3"), ["a3"])

    def test_events_give_every_revision_in_order_and_then_bookmarks(self):
        start = self.send("GET", "/v1/ledger")["revision"]
        self.run_chain("before")
        connection = self.cluster.connect(1)
        self.addCleanup(connection.close)
        connection.request("GET", f"/v1/events?after={start}", None, {"Authorization": f"Bearer {self.cluster.token}"})
        stream = connection.getresponse()
        last = self.run_chain("after")
        lines = [json.loads(stream.readline())]
        while lines[-1] != {"revision": last["revision"]}:
            lines.append(json.loads(stream.readline()))
        events = [line for line in lines if "id" in line]
        self.assertEqual([event["revision"] for event in events], list(range(start + 1, last["revision"] + 1)))
        self.assertEqual(events[-1], last)
        for line in lines:
            self.assertFalse(self.description.answer_faults(("GET", "/v1/events"), 200, "application/x-ndjson", line))
        self.send("GET", f"/v1/events?after={last['revision'] + 1}", expect=410)

    def test_an_explanation_adds_up_to_the_deadline(self):
        self.run_chain("told")
        told = wait_for(lambda: (now := self.send("GET", "/v1/chains/told/explain"))["measured"] and now, "a count")
        grant = told["grants"][0]
        hops = sum(hop[part] for hop in grant["hops"] for part in ("wait_us", "service_us", "delay_us", "jitter_us"))
        self.assertEqual(grant["source_jitter_us"] + hops + grant["slack_us"], 20_000)
        self.assertIn("told", [row["id"] for row in self.send("GET", "/v1/delivery")["chains"]])

    def test_changes_are_listed_cancelled_and_committed_as_described(self):
        made = self.send("PUT", "/v1/chains/a?wait=running", chain("a"))["change_id"]
        self.assertEqual(self.send("POST", f"/v1/changes/{made}/commit")["state"], "committed")
        self.assertEqual(self.send("DELETE", f"/v1/changes/{made}", expect=409)["reason"], "out_of_step")
        slow = put("a", stages=[{"wcet_us": 1000, "out_bytes": 1, "program": "slow", "startup_us": 50_000_000}])
        number = self.change([slow, put("b")], atomic=True)["change_id"]
        self.assertEqual(self.send("GET", "/v1/chains/a", controller=1)["change_id"], number)
        self.assertIn("to load", self.send("GET", "/v1/chains/a/explain")["waits_for"])
        [listed] = self.send("GET", "/v1/changes?limit=0", controller=2)["changes"]
        self.assertEqual((listed["id"], listed["state"], listed["chains"]), (number, "preparing", ["a", "b"]))
        self.assertEqual(self.send("GET", "/v1/cluster")["changes_count"], 1)
        refusal = self.send("PUT", "/v1/chains/a?dry_run=true", chain("a", bytes=1), 409)
        self.assertEqual(refusal["reason"], "change_open")
        self.send("POST", f"/v1/changes/{number}/commit", expect=409)
        self.assertEqual(self.send("DELETE", f"/v1/changes/{number}", controller=1)["reason"], "cancelled")
        self.assertEqual(self.send("GET", f"/v1/changes/{number}")["state"], "aborted")
        self.assertEqual(self.send("GET", "/v1/history")["entries"][-1]["change_state"], "aborted")
        self.send("GET", f"/v1/changes/{10**9}", expect=404)
        self.send("GET", "/v1/changes/last", expect=400)

    def test_a_drain_moves_what_it_can_and_names_what_is_stuck(self):
        self.send("POST", "/v1/maintenance", {"action": "cordon", "nodes": ["edge-2", "edge-3"]})
        self.run_chain("free")
        self.run_chain("pinned", on=["edge-1"])
        self.send("POST", "/v1/maintenance", {"action": "uncordon", "nodes": ["edge-2"]})
        forecast = self.send("POST", "/v1/what-if", {"nodes": ["edge-1"]})
        self.assertEqual((forecast["replaced"], [loss["id"] for loss in forecast["lost"]]), (["free"], ["pinned"]))
        self.send("POST", "/v1/maintenance", {"action": "drain", "nodes": ["edge-1"]})
        done = wait_for(lambda: not (now := self.send("GET", "/v1/maintenance"))["moving"] and now, "the drain")
        self.assertEqual([(part["node"], part["mode"], part["chains"]) for part in done["parts"]],
                         [("edge-1", "draining", ["pinned"]), ("edge-3", "cordoned", [])])
        self.assertEqual([stuck["id"] for stuck in done["stuck"]], ["pinned"])
        self.assertEqual(edge_nodes(self.cluster.status("free")), ["edge-2"])
        self.assertEqual(len(self.send("GET", "/v1/cluster")["parts"]), 2)

    def test_the_plant_changes_unless_a_grant_would_break(self):
        self.run_chain("on-one", on=["edge-1"])
        plant = self.send("GET", "/v1/plant")
        version = self.headers["ETag"]
        self.assertFalse(self.send("PUT", "/v1/plant", plant)["changed"])
        cut = {**plant, "links": [link for link in plant["links"] if link["id"] != "cam-1:cell"]}
        self.assertEqual(self.send("PUT", "/v1/plant", cut, expect=409, Idempotency_Key="cut")["chains"], ["on-one"])
        wider = {**plant, "nodes": [{**one, "lanes": 8} if one["id"] == "edge-1" else one for one in plant["nodes"]]}
        self.assertEqual(self.send("PUT", "/v1/plant?dry_run=true", wider)["nodes"]["changed"], ["edge-1"])
        self.assertEqual(self.send("GET", "/v1/plant"), plant)
        first = self.send("PUT", "/v1/plant", wider, If_Match=version, Idempotency_Key="wide")
        self.assertEqual((first["changed"], first["repeated"], first["nodes"]["changed"]), (True, False, ["edge-1"]))
        self.send("GET", "/v1/plant")
        self.assertEqual(self.headers["ETag"], f'"{first["version"]}"')
        self.assertEqual(self.send("GET", "/v1/nodes/edge-1", controller=1)["resources"][0]["capacity"], 8)
        self.send("PUT", "/v1/plant", plant, expect=412, If_Match=version)
        self.send("PUT", "/v1/plant", plant)
        again = self.send("PUT", "/v1/plant", wider, If_Match=version, Idempotency_Key="wide")
        self.assertEqual((again["changed"], again["repeated"], again["revision"]), (False, True, first["revision"]))
        self.tearDown()
        self.send("PUT", "/v1/plant", cut, expect=409, Idempotency_Key="cut")
        self.assertEqual(self.send("GET", "/v1/plant"), plant)

    def test_a_plant_change_lists_the_parts_whose_jitter_has_other_values(self):
        plain = self.send("GET", "/v1/plant")
        self.addCleanup(self.send, "PUT", "/v1/plant", plain)
        first, *others = plain["links"]
        noisy = {"noisy": {"exponential_p99_us": 10}}
        plant = {**plain, "jitter": noisy, "links": [{**first, "jitter": "noisy"}, *others]}
        self.assertEqual(self.send("PUT", "/v1/plant", plant)["links"]["changed"], [first["id"]])
        for jitter, changed in [({"noisy": {"exponential_p99_us": 20}}, [first["id"]]),
                                ({"ahead": {"exponential_p99_us": 5}, **noisy}, [])]:
            answer = self.send("PUT", "/v1/plant?dry_run=true", {**plant, "jitter": jitter})
            self.assertEqual(answer["links"]["changed"], changed)

    def test_loads_agree_with_the_grants(self):
        self.run_chain("load", on=["edge-1"], wcet_us=2500)
        node = self.send("GET", "/v1/nodes/edge-1")
        self.assertEqual((sum(node["resources"][0]["slots"]), node["chains"]), (20, ["load"]))
        link = self.send("GET", "/v1/links/cam-1:cell")["resources"]
        self.assertGreaterEqual(sum(link[0]["slots"]), 4126)
        self.assertEqual((link[0]["from"], sum(link[1]["slots"])), ("cam-1", 0))
        self.send("GET", "/v1/nodes/nowhere", expect=404)
        zones = wait_for(lambda: (now := self.send("GET", "/v1/zones"))["load_revision"] >= node["revision"] and now)
        self.assertEqual([(zone["name"], zone["chains"], zone["edge_percent"]) for zone in zones["zones"]],
                         [("", 1, []), ("hall", 0, [13, 0, 0])])
        parts = self.send("GET", "/v1/parts?zone=hall")["parts"]
        self.assertEqual([(one["mean"], one["peak"]) for one in parts if one.get("node") == "edge-1"], [(0.125, 0.5)])
        self.assertEqual(self.send("GET", "/v1/activity")["events"][0]["id"], "load")

    def test_each_token_may_do_only_what_is_described(self):
        reader = "Bearer " + self.cluster.read_token
        for (method, path), operation in self.description.operations.items():
            with self.subTest(method=method, path=path):
                # With an unknown parameter, a call that passes the token check is bad input and does nothing.
                target = path.replace("{id}", "x") + "?unknown=1"
                public = operation.get("security") == []
                for wrong in ("", "Bearer ", "Bearer " + self.cluster.token[:-1], "Basic " + self.cluster.token):
                    self.send(method, target, expect=400 if public else 401, Authorization=wrong)
                reads = (method == "GET" and path not in ("/v1/backup", "/v1/tokens")) or path.startswith("/v1/what-if")
                self.send(method, target, expect=400 if reads else 403, Authorization=reader)

    def test_health_backup_and_metrics(self):
        self.run_chain("counted")
        self.assertEqual(self.send("GET", "/healthz?ready=true", Authorization=""), {"ready": True})
        cluster = self.send("GET", "/v1/cluster")
        self.assertTrue(cluster["ready"])
        self.assertEqual({agent["health"] for agent in cluster["agents"]}, {"healthy"})
        self.assertEqual(len(cluster["agents"]), len(self.cluster.manifest["agents"]))
        backup = self.cluster.folder / "backup"
        backup.write_bytes(self.send("GET", "/v1/backup"))
        harness.run("init", "--data-dir", self.cluster.folder / "restored", "--backup", backup)
        lines = self.send("GET", "/metrics").decode().splitlines()
        samples = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        for name, value in samples.items():
            self.assertRegex(name, r'^hollowmere_[a-z_]+(\{[a-z]+="[^"]+"(,[a-z]+="[^"]+")*\})?$')
            self.assertGreaterEqual(float(value), 0)
        self.assertEqual(samples['hollowmere_chains{state="running"}'], "1")
        self.assertEqual(samples['hollowmere_decision_duration_seconds_bucket{le="+Inf"}'],
                         samples["hollowmere_decision_duration_seconds_count"])

    def test_the_description_names_every_query_parameter(self):
        for operation in self.description.operations:
            method, path = operation
            message = self.send(method, path.replace("{id}", "x") + "?unknown=1", expect=400)["message"]
            taken = set(re.findall(r"\w+", message.split("takes")[1])) - {"none"}
            self.assertEqual(taken, self.description.query_parameters(operation), operation)

    def test_every_integer_is_described_as_wide(self):
        """Generated clients would use 32 bits, and a revision has more after a restore."""
        def check(schema):
            if "integer" in str(schema.get("type")) and not isinstance(schema["type"], dict):
                self.assertEqual(schema.get("format"), "int64", schema)
        json.loads(json.dumps(self.description.document), object_hook=lambda schema: check(schema) or schema)

    def test_a_revoked_status_is_not_also_an_error(self):
        revoked = {**self.run_chain("sample"), "state": "revoked", "reason": "no_room", "message": "full"}
        self.assertEqual(self.description.faults({"$ref": "#/components/schemas/Result"}, revoked), [])

    def test_the_description_check_can_fail(self):
        status = self.run_chain("sample")
        for wrong in ({**status, "extra": 1}, {**status, "state": "asleep"}, {**status, "revision": "1"}, {"id": "a"}):
            self.assertTrue(self.description.answer_faults(("GET", "/v1/chains/{id}"), 200, "application/json", wrong))


class ExamplesTest(harness.TestCase):
    def test_the_examples_run(self):
        cluster = self.start(EXAMPLES / "plant.json")
        for command, last_line in [(["sh", EXAMPLES / "chain.sh"], '"state":"retired"'),
                                   ([sys.executable, EXAMPLES / "changeover.py"], "both run")]:
            done = subprocess.run([*command, cluster.dir], capture_output=True, text=True, timeout=harness.PATIENCE_S)
            self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
            self.assertIn(last_line, done.stdout.splitlines()[-1])


class QuorumTest(harness.TestCase):
    def test_a_controller_without_a_quorum_ends_its_streams_and_says_so(self):
        cluster = self.start()
        connection = cluster.connect(0)
        self.addCleanup(connection.close)
        connection.request("GET", "/v1/events", None, {"Authorization": f"Bearer {cluster.token}"})
        stream = connection.getresponse()
        cluster.kill(cluster.controller(1))
        cluster.kill(cluster.controller(2))
        self.assertTrue(all("id" not in json.loads(line) for line in stream))
        for method, path, body in [("PUT", "/v1/chains/a", chain("a")), ("GET", "/healthz?ready=true", None)]:
            reply = cluster.request(method, path, body)
            self.assertEqual((reply.status, reply.headers["Retry-After"]), (503, "1"))
        self.assertIsNone(cluster.request("GET", "/v1/cluster").body["leader"])
        self.assertIn(b"hollowmere_has_leader 0\n", cluster.request("GET", "/metrics").body)
        self.assertEqual(cluster.request("GET", "/healthz").status, 200)
