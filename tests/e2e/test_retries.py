"""An honest retry gets the first answer of its key, whatever has happened since."""
import json
import threading

import harness
from harness import chain, edge_nodes, wait_for


def without(layout, node):
    return {**layout, "nodes": [one for one in layout["nodes"] if one["id"] != node],
            "links": [link for link in layout["links"] if node not in (link["a"], link["b"])]}


class Retries(harness.TestCase):
    def send(self, key, method, path, body):
        reply = self.cluster.request(method, path, body, 0, {"Idempotency-Key": key})
        return reply.status, reply.body

    def start_alone(self, layout=None):
        self.cluster = self.start(layout, controllers=1, agents=1, traffic=0)
        return self.cluster

    def test_n1652_a_plant_is_known_by_the_names_of_its_stalls_and_not_by_their_order(self):
        self.start_alone()
        profiles = [("calm", {"table": [[500, 0]]}), ("busy", {"table": [[5000, 0]]})]

        def put(stall, order):
            layout = harness.plant()
            layout["jitter"] = {**dict(order), **layout.get("jitter", {})}
            next(node for node in layout["nodes"] if node["kind"] == "edge")["stall"] = stall
            return self.send("k", "PUT", "/v1/plant", layout)[0]
        self.assertEqual([put(stall, order) for stall in ("calm", "busy") for order in (profiles, profiles[::-1])],
                         [200, 200, 409, 409])

    def test_n1653_a_key_knows_every_field_of_its_request(self):
        cluster = self.start_alone()

        def post(query="", **more):
            return self.send("k", "POST", "/v1/changeovers" + query,
                             {"changes": [{"op": "put", "chain": chain("a"), **more}]})[0]
        self.assertEqual(post(), 200)
        grants = cluster.status("a")["grants"]
        self.assertEqual([post(successor=True), post(grants=grants), post("?message=other"), post()],
                         [409, 409, 409, 200])

    def test_n1727_a_drain_is_known_again_after_its_link_has_got_another_end(self):
        layout = harness.plant()
        layout["links"].append({"id": "spare", "a": "cell", "b": "edge-1", "mbps": 1000})
        cluster = self.start_alone(layout)
        drain = ("k", "POST", "/v1/maintenance", {"action": "drain", "links": ["spare"]})
        self.assertEqual(self.send(*drain)[0], 200)
        layout["links"][-1]["b"] = "edge-2"
        cluster.call("PUT", "/v1/plant", layout)
        self.assertEqual(self.send(*drain)[0], 200)

    def test_n1772_suggested_grants_are_known_again_after_their_node_was_away(self):
        cluster, spec = self.start_alone(), chain("a", on=["edge-3"])
        grants = cluster.put(spec)["grants"]
        request = ("k", "POST", "/v1/changeovers", {"changes": [{"op": "put", "chain": spec, "grants": grants}]})
        self.assertEqual(self.send(*request)[0], 200)
        cluster.cli("retire", "a")
        rewired = harness.plant()
        for link in rewired["links"]:
            link.update({end: "edge-2" for end in "ab" if link[end] == "edge-3"})
        wait_for(lambda: cluster.request("PUT", "/v1/plant", without(rewired, "edge-3")).status == 200, "the drain")
        cluster.call("PUT", "/v1/plant", harness.plant())
        self.assertEqual(self.send(*request)[0], 200)

    def test_a_retry_may_name_nodes_that_have_been_removed(self):
        cluster = self.start_alone()
        calls = [("PUT", "/v1/chains/a", chain("a", on=["edge-3"]))]
        for name, atomic in (("b", True), ("c", False)):
            put = {"op": "put", "chain": chain(name, on=["edge-3"])}
            calls.append(("POST", "/v1/changeovers", {"atomic": atomic, "changes": [put]}))
        first = [self.send(str(key), *call) for key, call in enumerate(calls)]
        self.assertEqual([status for status, _ in first], [200] * 3)
        cordon = ("POST", "/v1/maintenance", {"action": "cordon", "nodes": ["edge-3"]})
        self.assertEqual(self.send("cordon", *cordon)[0], 200)
        cluster.cli("retire", "a", "b", "c")
        smaller = without(harness.plant(), "edge-3")
        wait_for(lambda: cluster.request("PUT", "/v1/plant", smaller).status == 200, "the grants to drain")

        self.assertEqual([self.send(str(key), *call) for key, call in enumerate(calls)], first)
        self.assertEqual(self.send("cordon", *cordon)[0], 200)
        for key, call in enumerate([*calls, cordon]):
            status, error = self.send(f"new {key}", *call)
            self.assertEqual((status, error["reason"]), (400, "bad_input"))
            self.assertIn("edge-3", error["message"])
        self.assertEqual(cluster.get("/v1/chains")["chains"], [])

    def test_a_retry_is_recognised_after_the_default_period_has_changed(self):
        cluster = self.start_alone(harness.plant(hyperperiod_us=10_000))
        calls = [("PUT", "/v1/chains/a", chain("a")), ("PUT", "/v1/chains/b", chain("b", release_us=7000)),
                 ("PUT", "/v1/chains/f", chain("f", period_us=10_000))]
        for name, fields in (("c", {"atomic": True}), ("d", {}), ("e", {"cycle_us": 10_000})):
            calls.append(("POST", "/v1/changeovers", {**fields, "changes": [{"op": "put", "chain": chain(name)}]}))

        def decisions():
            # A status gives the period only where that is not the default.
            return [(status, json.dumps(body).replace(', "period_us": 10000', ""))
                    for status, body in (self.send(str(key), *call) for key, call in enumerate(calls))]
        first = decisions()
        self.assertEqual([status for status, _ in first], [200] * 6)
        for cycle_us in (5000, 2500):
            cluster.call("PUT", "/v1/plant", harness.plant(hyperperiod_us=10_000, cycle_us=cycle_us))
            self.assertEqual(decisions(), first)
        self.assertEqual(self.send("0", "PUT", "/v1/chains/z", chain("z"))[1]["reason"], "key_reused")
        self.assertEqual(self.send("new", "PUT", "/v1/chains/z", chain("z", release_us=7000))[1]["field"], "release_us")
        cluster.call("GET", "/v1/chains/z", expect=404)

    def test_a_plant_is_the_same_with_its_profiles_in_another_order(self):
        self.start_alone()
        wait_for(lambda: self.cluster.get("/v1/cluster")["feature_version"] >= 3, "the feature version")
        a, b = {"exponential_p99_us": 10}, {"exponential_p99_us": 20}

        def put(profiles, used="a"):
            layout = {**harness.plant(), "jitter": profiles}
            layout["links"] = [{**link, "jitter": used} for link in layout["links"]]
            return self.send("k", "PUT", "/v1/plant", layout)
        self.assertEqual(put({"b": b, "a": a})[0], 200)
        self.assertTrue(put({"a": a, "b": b})[1].get("repeated"))
        self.assertEqual(put({"a": a, "b": b}, "b")[1]["reason"], "key_reused")

    def test_a_refusal_on_the_empty_ledger_keeps_its_revision(self):
        cluster = self.start_alone()
        first = self.send("k", "DELETE", "/v1/chains/a", None)
        cluster.put(chain("a"))
        self.assertEqual(self.send("k", "DELETE", "/v1/chains/a", None), first)

    def test_a_zone_is_the_same_with_other_nodes_in_it(self):
        cluster = self.start_alone()
        cordon = ("k", "POST", "/v1/maintenance", {"action": "cordon", "zones": ["hall"]})
        self.assertEqual(self.send(*cordon)[0], 200)
        cluster.call("PUT", "/v1/plant", harness.plant(edges=4))
        status, answer = self.send(*cordon)
        self.assertEqual(status, 200, answer)
        self.assertEqual([part["mode"] for part in answer["parts"]], ["cordoned"] * 3 + ["open"])
        self.assertEqual(self.send(*cordon[:3], {**cordon[3], "nodes": ["sw-1"]})[1]["reason"], "key_reused")

    def test_the_retry_of_a_plant_moves_no_chain(self):
        cluster = self.start_alone()
        remove = ("k", "PUT", "/v1/plant?make_room=true", without(harness.plant(), "edge-3"))
        self.assertEqual(self.send(*remove)[0], 200)
        cluster.call("PUT", "/v1/plant", harness.plant())
        wait_for(lambda: cluster.request("PUT", "/v1/chains/a?wait=running", chain("a", on=["edge-3"])).status == 200,
                 "the node's return")
        before = cluster.put(chain("a"))
        self.assertEqual(edge_nodes(before), ["edge-3"])
        self.assertTrue(self.send(*remove)[1]["repeated"])
        self.assertEqual(cluster.status("a"), harness.as_read(before))

    def test_a_retry_that_waits_is_told_that_its_spec_ran(self):
        cluster = self.start_alone()
        changeover = {"changes": [{"op": "put", "chain": chain("b")}]}
        for _ in range(2):
            self.assertEqual(self.send("a", "PUT", "/v1/chains/a?wait=running", chain("a"))[1]["state"], "running")
            [result] = self.send("b", "POST", "/v1/changeovers?wait=running", changeover)[1]["results"]
            self.assertEqual((result["state"], result["spec"].get("priority")), ("running", None))
            for name in "ab":
                cluster.put(chain(name, priority=7))

    def test_a_retry_that_waits_gets_the_last_status_of_its_spec_also_after_a_restart(self):
        cluster = self.start_alone()
        calls = [("a", "PUT", "/v1/chains/a?wait=running", chain("a"))]
        for name, atomic in (("b", True), ("c", False)):
            body = {"atomic": atomic, "changes": [{"op": "put", "chain": chain(name)}]}
            calls.append((name, "POST", "/v1/changeovers?wait=running", body))

        def statuses():
            bodies = [self.send(*call)[1] for call in calls]
            self.assertFalse(any("outdated" in body for body in bodies))
            return [body.get("results", [body])[0] for body in bodies]
        first = statuses()
        self.assertEqual([status["state"] for status in first], ["running"] * 3)
        for name in "abc":
            cluster.put(chain(name, priority=7))
        self.assertEqual(statuses(), first)
        cluster.cli("token", "create", "makes-a-snapshot", "--role", "read")
        cluster.down()
        cluster.up()
        self.assertEqual(statuses(), first)

    def test_a_retry_is_not_made_stale_by_the_moves_of_its_first_attempt(self):
        cluster = self.start(harness.plant(edges=2, lanes=1), agents=1, traffic=0)
        slow = chain("other", 8000)
        slow["stages"][0]["startup_us"] = 1_000_000
        held = edge_nodes(cluster.put(slow, wait="running"))
        headers = {"Idempotency-Key": "k", "If-Match": str(cluster.get("/v1/ledger")["revision"])}
        body = {"atomic": True, "make_room": True, "changes": [{"op": "put", "chain": chain("new", 8000, held)}]}
        first = threading.Thread(target=cluster.request, args=("POST", "/v1/changeovers", body, 0, headers))
        first.start()
        self.addCleanup(first.join)
        wait_for(lambda: len(cluster.status("other")["grants"]) > 1 or edge_nodes(cluster.status("other")) != held,
                 "the move")
        reply = cluster.request("POST", "/v1/changeovers", body, 1, headers)
        self.assertEqual(reply.status, 200, reply.body)
