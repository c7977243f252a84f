"""The checker passes changes that are kept or taken back whole, and catches each way of breaking their rules."""
from script import ScriptedTest, grant, spec

A, B = ({**spec(name, 1), "attached": True} for name in "ab")
NEW_A, NEW_B, ADDED = {**A, "bytes": 999}, {**B, "bytes": 999}, spec("c", 1)
SLOTS = {"a": 0, "b": 1}
CHANGE = 5


class OpenChange(ScriptedTest):
    def setUp(self):
        super().setUp()
        for chain in (A, B):
            self.script.put(chain, SLOTS[chain["id"]])
            self.go_back(chain)

    def open_change(self, *puts, retires=()):
        script, since = self.script, self.script.time + 0.5
        results = [script.tell(chain, "retired", [SLOTS[chain["id"]]], change_id=CHANGE) for chain in retires]
        results += [script.tell(chain, "admitted", [10 + index], change_id=CHANGE) for index, chain in enumerate(puts)]
        steps = [{"op": "retire", "id": one["id"]} for one in retires] + [{"op": "put", "chain": one} for one in puts]
        script.call("POST", "/v1/changeovers", 200, {"results": results}, {"atomic": True, "changes": steps}, since)

    def cancel(self):
        self.script.call("DELETE", f"/v1/changes/{CHANGE}", 202, {})

    def go_back(self, chain, **more):
        self.script.tell(chain, "running", [SLOTS[chain["id"]]], **more)

    def send_frame(self, chain, after=0.1, is_good=True, cause=None):
        at = self.script.time + after
        both = {"name": chain["id"], "chain": chain["id"], "pid": at, "instance": round(at * 1e6), "at": at}
        self.script.entries += [
            {"kind": "turn", "role": "source", "node": "cam-0", "version": chain["bytes"], "stage": 0,
             "is_good": is_good, **both},
            {"kind": "result", "role": "sink", "node": "plc-0", "content": [chain["bytes"], 0], "cause": cause,
             "programs": [], "age_us": 1000, "late_us": -1000, **both}]

    def keep(self, chain, is_tried=True):
        if is_tried:
            self.send_frame(chain)
        self.script.tell(chain, "running", [], grants=self.script.latest[chain["id"]]["grants"])

    def assert_finds(self, *rules):
        self.assertEqual(self.broken_rules(), set(rules))

    def test_a_commit_passes(self):
        self.open_change(NEW_A, NEW_B)
        self.script.read_change(CHANGE, "trial")
        self.keep(NEW_A)
        self.keep(NEW_B)
        self.script.read_change(CHANGE, "committed")
        self.assert_finds()

    def test_an_abort_brings_back_what_was_retired_and_retires_what_was_added(self):
        for state, rules in [("aborted", []), ("committed", ["changes_are_whole", "calls_are_linearizable"])]:
            self.setUp()
            self.open_change(NEW_A, ADDED, retires=[B])
            self.cancel()
            self.go_back(B)
            self.go_back(A)
            self.script.tell(ADDED, "retired", [], failed_change={"reason": "cancelled"})
            self.script.read_change(CHANGE, state, reason="cancelled")
            self.assert_finds(*rules)

    def test_an_abort_does_not_explain_a_retire_that_came_before_it(self):
        for is_asked in (True, False):
            self.setUp()
            self.open_change(NEW_A, ADDED)
            if is_asked:
                self.script.retire(ADDED)["if_match"] = CHANGE + 1
            else:
                self.script.tell(ADDED, "retired", [])
            self.cancel()
            self.go_back(A)
            self.script.read_change(CHANGE, "aborted", reason="cancelled")
            self.assert_finds(*["calls_are_linearizable"] * (not is_asked))

    def test_a_change_that_stays_half_made(self):
        self.open_change(NEW_A, NEW_B)
        self.go_back(A)
        self.keep(NEW_B)
        self.assert_finds("changes_are_whole")

    def test_a_chain_stays_retired_after_an_abort_only_if_that_was_asked_for_again(self):
        for is_asked in (True, False):
            self.setUp()
            self.open_change(NEW_A, retires=[B])
            if is_asked:
                self.script.retire(B)["if_match"] = CHANGE
            else:
                self.script.tell(B, "retired", [])
            self.go_back(A)
            self.assert_finds(*["changes_are_whole"] * (not is_asked))

    def test_the_condition_of_a_retire_is_not_made_stale_by_its_own_first_revision(self):
        for message, rules in [("own", []), ("other", ["calls_are_linearizable"])]:
            self.setUp()
            self.open_change(NEW_A, retires=[B])
            since, stamp = self.script.time + 0.5, {"at": "1970-01-01T00:00:10.000Z", "message": "own"}
            self.script.tell(B, "retired", [], change_id=CHANGE, changed=stamp | {"message": message})
            status = self.script.tell(B, "retired", [], changed=stamp)
            self.script.call("DELETE", "/v1/chains/b", 200, status, since=since, if_match=CHANGE)
            self.assert_finds(*rules)

    def test_a_retire_that_an_abort_takes_back(self):
        self.open_change(NEW_A, retires=[B])
        self.script.call("DELETE", "/v1/chains/b", 200, self.script.latest["b"])
        self.go_back(B)
        self.go_back(A)
        self.assert_finds("retires_hold")

    def test_an_old_spec_that_comes_back_after_the_commit(self):
        self.open_change(NEW_A)
        self.keep(NEW_A)
        self.go_back(A, failed_change={"reason": "no_result"})
        self.assertIn("puts_have_a_cause", self.broken_rules())

    def test_an_aborted_spec_that_keeps_a_grant(self):
        for phase, rules in [("draining", []), ("active", ["undone_specs_hold_no_grant"])]:
            self.setUp()
            self.open_change(NEW_A)
            self.go_back(A, grants=[grant(0), {**grant(10), "spec": NEW_A, "phase": phase}])
            self.assert_finds(*rules)

    def test_a_source_goes_on_with_an_aborted_spec_only_while_it_is_unconfirmed(self):
        for unconfirmed, after, is_right in [([], 0.1, True), ([], 0.2, False), (["cam-0"], 0.9, True)]:
            self.setUp()
            self.open_change(NEW_A)
            self.go_back(A, unconfirmed=unconfirmed)
            self.send_frame(NEW_A, after)
            self.go_back(A)
            self.assert_finds(*["confirmed_ends_hold"] * (not is_right))

    def test_a_frame_after_a_confirmed_retire(self):
        self.script.retire(A)
        self.send_frame(A)
        self.assert_finds("confirmed_ends_hold")

    def test_only_an_operator_commits_what_is_untried(self):
        for is_asked in (True, False):
            self.setUp()
            self.open_change(NEW_A)
            self.script.call("POST", f"/v1/changes/{CHANGE}/commit", 200 if is_asked else 409, {})
            self.keep(NEW_A, is_tried=False)
            self.assert_finds(*["nothing_untried_is_committed"] * (not is_asked))

    def test_a_late_turn_is_no_try_and_a_sink_is_tried_too(self):
        for flaw in ({"is_good": False}, {"cause": "late"}):
            self.setUp()
            self.open_change(NEW_A)
            self.send_frame(NEW_A, **flaw)
            self.keep(NEW_A, is_tried=False)
            self.assertIn("nothing_untried_is_committed", self.broken_rules())

    def test_a_stage_is_tried_again_for_anything_that_its_program_can_notice(self):
        def on(node):
            return [{"release_us": 0, "hops": [grant(20)["hops"][0], {"node": node, "runs": [[30, 1, 1]]}]}]

        stage = {"program": "find", "wcet_us": 100, "out_bytes": 64}
        old = {**spec("d", 1), "attached": True, "stages": [stage]}
        for node, of_stage, of_spec in [("safe-1", {}, {}), ("safe-2", {}, {}), ("safe-1", {"out_bytes": 65}, {}),
                                        ("safe-1", {"wcet_us": 90}, {}), ("safe-1", {}, {"params": {"limit": 1}})]:
            self.setUp()
            self.script.tell(old, "running", [], grants=on("safe-1"))
            new = {**old, "deadline_us": 40000, "stages": [stage | of_stage], **of_spec}
            self.script.tell(new, "running", [], grants=on(node))
            self.assertEqual("nothing_untried_is_committed" in self.broken_rules(),
                             bool(node != "safe-1" or of_stage or of_spec))

    def test_a_fault_explains_an_abort_only_on_the_new_path(self):
        from_sensor = {**NEW_A, "source": "sensor"}
        way = {"release_us": 0, "phase": "installing",
               "hops": [{"link": "sensor.east", "from": "sensor", "runs": [[10, 1, 1042]]}, grant(10)["hops"][2]]}
        for how in ("kill", "management cut"):
            for node in ("west" if how == "kill" else "busy", "east"):
                self.setUp()
                self.script.tell(from_sensor, "admitted", [], grants=[way, {**grant(0), "spec": A}], change_id=CHANGE)
                self.script.fault(how, 0.5, **{"nodes" if how == "kill" else "deaf_nodes": [node]})
                self.go_back(A)
                self.script.read_change(CHANGE, "aborted", reason="no_result")
                self.assertEqual("aborts_have_a_cause" in self.broken_rules(), node != "east")

    def test_a_spec_that_gets_no_trial(self):
        self.script.put(NEW_A, 10)
        self.assert_finds("nothing_untried_is_committed")

    def test_a_spec_that_fails_on_every_frame_and_is_committed(self):
        doomed = {**NEW_A, "labels": {"doomed": "yes"}}
        self.open_change(doomed)
        self.keep(doomed)
        self.assert_finds("nothing_untried_is_committed")

    def test_an_abort_with_no_cause(self):
        for reason in ("cancelled", "superseded", "no_result"):
            self.setUp()
            self.open_change(NEW_A)
            self.go_back(A)
            self.script.read_change(CHANGE, "aborted", reason=reason)
            self.assert_finds("aborts_have_a_cause")

    def test_a_change_that_goes_backwards(self):
        for states in [("trial", "armed"), ("aborting", "committed"), ("committed", "aborted"), ("aborted", "trial")]:
            self.setUp()
            for state in states:
                self.script.read_change(CHANGE, state)
            self.assert_finds("changes_go_forward")

    def test_a_chain_on_trial_needs_an_active_grant_within_two_seconds_of_a_failure(self):
        elsewhere = {"release_us": 0, "hops": [{"link": "busy.east", "from": "east", "runs": [[4, 1, 1042]]}]}
        for phase in ("active", "installing"):
            self.setUp()
            self.script.retire(B)
            self.open_change(NEW_A)
            self.script.fault("kill", 5, nodes=["west"])
            self.script.tell(NEW_A, "admitted", [], grants=[{**elsewhere, "phase": phase}], change_id=CHANGE,
                             untested=["cam-0"])
            self.assertEqual("repairs_take_two_seconds" in self.broken_rules(), phase != "active")
