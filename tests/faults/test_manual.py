"""Holds a live cluster to what the manual promises about refusals, repairs, maintenance and restores."""
import json
import random
import signal
import statistics
import subprocess
from contextlib import contextmanager

import arena
from campaign import stall_meter
from local_cluster import BINARY
from test_http_api import PATIENCE_S, PERIOD_US, ApiTest, chain


def job(*nodes, wcet_us=500, **changes):
    return chain(**arena.local_chain(on=list(nodes), wcet_us=wcet_us), **changes)


def parts(grant):
    return {hop.get("link") or hop["node"] for hop in grant["hops"]}


class ManualTest(ApiTest):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.stalls = cls.enterClassContext(stall_meter(cls.cluster))

    def tearDown(self):
        super().tearDown()
        self.until(lambda: self.expect(200, "GET", "/v1/cluster")["ready"])

    def put(self, name, spec, query="", code=200, headers=None):
        """A part that has stalled is rightly refused for a while, so this waits until it is trusted again."""
        def answer():
            reply = self.send("PUT", f"/v1/chains/{name}{query}", {"id": name, **spec})
            is_doubted = reply.code == 409 and reply.body["reason"] == "path_unhealthy"
            return not (is_doubted and self.stalls.may_have_raised_alarms()) and reply

        if code != 200 or headers:
            return super().put(name, spec, query, code, headers)
        reply = self.until(answer)
        self.assertEqual(reply.code, 200, reply.body)
        return reply.body

    @contextmanager
    def fault(self, op, node, **more):
        agent = self.cluster.agent_of(node)
        agent.command(json.dumps({"op": op, "nodes": [node], **more}))
        try:
            yield
        finally:
            agent.command(json.dumps({"op": "restore", "nodes": [node]}))

    @contextmanager
    def controllers_down(self, how=signal.SIGKILL):
        for controller in self.cluster.controllers:
            controller.end(how)
        yield
        for controller in self.cluster.controllers:
            controller.start()
        self.until(lambda: not self.cluster.idle_controllers())

    def counts(self, name):
        rows = self.expect(200, "GET", "/v1/delivery")["chains"]
        return next((row for row in rows if row["id"] == name), {"on_time": 0})

    def await_frames(self, name, frames=20):
        before = self.counts(name)["on_time"]
        self.until(lambda: self.counts(name)["on_time"] >= before + frames)

    def cycles_ahead_of(self, other, *names):
        """An agent that is late holds some counts back for a moment. A miscount stays, so it is in every reading."""
        def whole_reading():
            answer = self.expect(200, "GET", "/v1/delivery")
            return answer["unheard_agents"] == 0 and {row["id"]: row["cycles"] for row in answer["chains"]}

        self.until(whole_reading)
        readings = []
        for frames in (100, 15, 15, 15, 15):
            self.await_frames(other, frames)
            readings.append(self.until(whole_reading))
        return [statistics.median(cycles[name] - cycles[other] for cycles in readings) for name in names]

    def assert_lost_nothing(self, name):
        """A miss is counted some time after its deadline, so this lets more frames come first."""
        period_us = self.get(name)["spec"].get("period_us", PERIOD_US)
        self.await_frames(name, 500_000 // period_us)
        missed = self.counts(name)["missed"]
        self.assertLessEqual(missed["lost"] + missed["no_grant"], self.stalls.cycles_dropped(period_us))

    def await_clear_of(self, name, part):
        """Gives the status once the chain is revoked, or runs with no grant on the part."""
        def settled():
            status = self.get(name)
            is_clear = not any(part in parts(grant) for grant in status["grants"])
            return is_clear and status["state"] in ("running", "revoked") and status

        return self.until(settled)


class Refusals(ManualTest):
    def test_the_deadline_on_offer_is_admitted(self):
        rng, offers = random.Random(1), 0
        for number in range(60):
            name, spec = f"offer-{number}", {**arena.racer(rng), "deadline_us": rng.choice([500, 3000, 5000])}
            reply = self.send("PUT", f"/v1/chains/{name}", {"id": name, **spec})
            if offer := reply.body.get("best_deadline_us"):
                self.put(name, {**spec, "deadline_us": offer})
                offers += 1
        self.assertGreater(offers, 3)

    def test_a_node_with_a_wrong_clock_gets_no_grant_until_it_is_right(self):
        self.run_chain("witness", job("spare-1"))
        with self.fault("skew", "spare-1", offset_us=arena.plant()["clock_error_us"] + 5000):
            self.assertEqual(self.await_clear_of("witness", "spare-1")["state"], "revoked")
            self.assertEqual(self.put("skewed", job("spare-1"), code=409)["reason"], "path_unhealthy")
        self.until(lambda: self.send("PUT", "/v1/chains/skewed", {"id": "skewed", **job("spare-1")}).code == 200)

    def test_a_standby_is_refused_rather_than_put_on_its_twins_path(self):
        spec = job(*arena.SPARES, standby=True)
        one, other = map(parts, self.run_chain("twinned", spec)["grants"])
        self.assertEqual(one & other, {"sensor.east", "valve.east"})
        self.expect(200, "POST", "/v1/maintenance", {"action": "cordon", "nodes": ["rack-b"]})
        self.put("crowded", spec, code=409)
        self.expect(200, "POST", "/v1/maintenance", {"action": "uncordon", "nodes": ["rack-b"]})

    def test_a_hard_bound_needs_bounded_jitter_and_then_misses_nothing(self):
        self.assertEqual(self.put("unbounded", chain(max_miss=0), code=409)["reason"], "impossible")
        spec = job("safe-1", max_miss=0)
        tightest = self.put("hard", {**spec, "deadline_us": 500}, code=409)["best_deadline_us"]
        self.run_chain("hard", {**spec, "deadline_us": tightest})
        self.await_frames("hard", 200)
        self.assertEqual(self.counts("hard")["missed"]["jitter"], 0)


class Repairs(ManualTest):
    def test_the_higher_priority_gets_the_last_room_as_what_if_foretold(self):
        self.expect(200, "POST", "/v1/maintenance", {"action": "cordon", "nodes": ["busy"]})
        for name, priority in [("low", 1), ("high", 8)]:
            before = self.run_chain(name, job("spare-2", "busy", wcet_us=6000, priority=priority))
        self.expect(200, "POST", "/v1/maintenance", {"action": "uncordon", "nodes": ["busy"]})
        forecast = self.expect(200, "POST", "/v1/what-if", {"nodes": ["spare-2"]})
        self.assertEqual([lost["id"] for lost in forecast["lost"]], ["low"])
        with self.fault("silence", "spare-2"):
            high, low = (self.await_clear_of(name, "spare-2") for name in ("high", "low"))
        self.assertEqual((high["state"], low["state"]), ("running", "revoked"))
        self.assertEqual(high["grants"][0]["release_us"], before["grants"][0]["release_us"])

    def test_a_drain_of_a_link_or_a_switch_empties_it_and_loses_no_cycle(self):
        self.run_chain("drained", job("spare-3"))
        for kind in ("links", "nodes"):
            self.await_frames("drained")
            link = self.get("drained")["grants"][0]["hops"][2]["link"]
            named = {kind: [link if kind == "links" else link.split(".")[1]]}
            self.expect(200, "POST", "/v1/maintenance", {"action": "drain", **named})
            self.assertEqual(self.await_clear_of("drained", link)["state"], "running")
            self.expect(200, "POST", "/v1/maintenance", {"action": "uncordon", **named})
        self.assert_lost_nothing("drained")


class Restores(ManualTest):
    def test_a_restore_keeps_keys_and_grants_and_the_agents_that_ran_on_follow_it(self):
        key = {"Idempotency-Key": "before-the-backup"}
        self.put("kept", job("safe-1"), "?wait=running", headers=key)
        kept = self.get("kept")
        backup = self.cluster.folder / "backup"
        subprocess.run([BINARY, "backup", backup, "--dir", self.cluster.folder / "cluster"], check=True,
                       capture_output=True, timeout=PATIENCE_S)
        self.expect(200, "DELETE", "/v1/chains/kept")
        self.run_chain("gone", job("safe-2"))

        with self.controllers_down():
            subprocess.run([BINARY, "init", "--data-dir", self.cluster.controllers[1].entry["data_dir"],
                            "--backup", backup, "--replace"], check=True, capture_output=True)

        self.get("gone", 404)
        self.assertIn(kept["grants"][0]["hops"], [grant["hops"] for grant in self.get("kept")["grants"]])
        self.put("kept", job("safe-2"), code=412, headers={"If-Match": str(kept["revision"])})
        self.assertEqual(self.put("kept", job("safe-2"), code=409, headers=key)["reason"], "key_reused")
        self.await_frames("kept")
        self.run_chain("gone", job("safe-1"))
        self.await_frames("gone")
