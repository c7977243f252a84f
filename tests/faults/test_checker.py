"""The checker passes a good history, and names the broken promise in each doctored one."""
import tempfile

import arena
from checker import fault_times
from checker.history import History
from checker.rules import bystanders, delivery, repairs
from script import ScriptedTest, grant, spec

A, B, C, MOVED_A = spec("a", 1), spec("b", 2), spec("c", 3), {**spec("a", 4), "bytes": 999}


class DoctoredHistories(ScriptedTest):
    def setUp(self):
        super().setUp()
        self.admitted = self.script.put(A, 0)["reply"]
        self.running = self.script.tell(A, "running", [0])

    def assert_keeps_grants(self, *promises):
        """After a false alarm, which is another rule's matter."""
        found = bystanders.healthy_chains_keep_their_grants(History(self.script.entries))
        self.assertEqual({violation.promise for violation in found}, set(promises))

    def test_a_good_history_passes(self):
        script = self.script
        script.get(self.running)
        script.get(self.admitted, since=1.5)  # It began before the chain ran.
        script.put(B, 1, code=None)
        script.call("PUT", "/v1/chains/c", 409, {}, C)
        script.call("GET", "/v1/chains/c", 404, {"revision": script.revision})
        script.put(MOVED_A, 2, if_match=self.running["revision"])
        script.call("DELETE", "/v1/chains/a", 412, {}, if_match=self.running["revision"])
        script.retire(B, code=503)
        script.call("DELETE", "/v1/chains/b", 200, script.latest["b"])
        script.call("GET", "/v1/ledger", 200, script.ledger())
        self.assert_breaks()

    def test_an_acknowledged_put_that_is_lost(self):
        self.script.call("PUT", "/v1/chains/b", 200, {**self.admitted, "id": "b", "spec": B, "revision": 3}, B)
        self.script.put(C, 1)
        self.assert_breaks("admitted is saved", "linearizable")

    def test_a_chain_that_is_retired_unasked(self):
        self.script.tell(A, "retired", [])
        self.assert_breaks("admitted is saved")

    def test_a_retire_that_takes_effect_twice(self):
        self.script.retire(A, code=None)
        self.script.put(MOVED_A, 0)
        self.script.tell(MOVED_A, "retired", [])
        self.assert_breaks("admitted is saved")

    def test_a_refused_retire_that_takes_effect(self):
        self.script.retire(A, code=429)
        self.assert_breaks("admitted is saved")

    def test_a_refused_put_that_takes_effect(self):
        for code in (409, 429, 0):
            with self.subTest(code):
                self.setUp()
                self.script.put(B, 1, code=code)
                self.assert_breaks("nothing refused takes effect")

    def test_a_dry_run_that_takes_effect(self):
        self.script.put(B, 1)["path"] += "?dry_run=true"
        self.assert_breaks("nothing refused takes effect")

    def test_a_retry_that_takes_effect_again(self):
        self.script.put(MOVED_A, 1)
        self.script.tell(A, "admitted", [0])
        self.assert_breaks("the first decision stands")

    def test_a_key_with_two_decisions(self):
        first = self.script.put(B, 1)
        self.script.call("PUT", "/v1/chains/b", 409, {}, B, op=first["op"])
        self.assert_breaks("the first decision stands", "nothing refused takes effect")

    def test_one_byte_too_many(self):
        for amount, broken in [(1562 - 1042, []), (1563 - 1042, ["no overbooking"])]:
            self.setUp()
            self.script.put(B, 1, code=None)
            for event in self.script.events(3):
                event["line"]["grants"][0]["hops"][1]["runs"].append([2 + 80, 1, amount])  # a period later
            self.assert_breaks(*broken)

    def test_a_grant_too_small_for_its_frame(self):
        self.script.put({**B, "bytes": 1001}, 1)
        self.assert_breaks("on time")

    def test_a_grant_past_its_deadline(self):
        self.script.put(B, 250)
        self.assert_breaks("on time")

    def test_a_stale_read(self):
        self.script.get(self.admitted)
        self.assert_breaks("linearizable")

    def test_a_read_that_goes_back_before_any_stream_has_told(self):
        for event in self.script.events(2):
            event["at"] = 100
        self.script.get(self.running)
        self.script.get(self.admitted)
        self.assert_breaks("linearizable")

    def test_a_stale_404(self):
        for revision in (0, 2):
            self.setUp()
            self.script.call("GET", "/v1/chains/a", 404, {"revision": revision})
            self.assert_breaks("linearizable")

    def test_a_ledger_that_lacks_a_chain(self):
        self.script.call("GET", "/v1/ledger", 200, {"revision": 2, "chains": []})
        self.assert_breaks("linearizable")

    def test_a_write_ordered_before_it_was_sent(self):
        self.script.call("PUT", "/v1/chains/b", 200, self.script.tell(B, "admitted", [1]), B)
        self.assert_breaks("linearizable")

    def test_a_stale_if_match_that_is_accepted(self):
        self.script.put(MOVED_A, 1, if_match=self.admitted["revision"])
        self.assert_breaks("linearizable")

    def test_a_good_if_match_that_is_refused(self):
        self.script.call("PUT", "/v1/chains/a", 412, {}, MOVED_A, if_match=self.running["revision"])
        self.assert_breaks("linearizable")

    def test_streams_that_disagree(self):
        self.script.events(2)[1]["line"]["state"] = "admitted"
        self.assert_breaks("one order")

    def test_a_stream_with_a_gap(self):
        self.script.entries.remove(self.script.events(1)[1])
        self.assert_breaks("no gap")

    def test_a_bookmark_that_hides_a_revision(self):
        self.script.events(2)[1]["line"] = {"revision": 2}
        self.assert_breaks("no gap")

    def test_a_revocation_without_a_reason(self):
        self.script.fault("kill", 5, nodes=["west"])
        self.script.tell(A, "revoked", [])
        self.assert_breaks("revocations are told")

    def test_a_revocation_may_be_explained_later_but_a_retired_chain_is_not_revoked(self):
        for retired, broken in [(False, []), (True, ["one order", "changes"])]:
            self.setUp()
            self.script.fault("kill", 5, nodes=["west"])
            self.script.tell(A, "revoked", [], reason="failed", message="Why.")
            if retired:
                self.script.retire(A)
            self.script.tell(A, "revoked", [], reason="failed", message="Why, in numbers.")
            self.assert_breaks(*broken)

    def test_a_healthy_chain_that_is_revoked(self):
        self.script.fault("kill", 5, nodes=["rack-a"])
        self.script.tell(A, "revoked", [], reason="failed", message="Why.")
        self.assert_breaks("healthy chains")

    def test_a_false_alarm_may_cost_the_rescue_grant_but_not_the_chains_own(self):
        for kept, broken in [(0, []), (20, ["healthy chains"])]:
            self.setUp()
            self.script.tell(A, "displaced", [0], reason="suspect", message="Why.")
            self.script.tell(A, "running", [0, 20])
            self.script.tell(A, "running", [kept])
            self.assert_keeps_grants(*broken)

    def test_a_rescue_may_replace_one_that_never_started_but_not_one_that_ran(self):
        for phase, kept, broken in [("installing", 0, []), ("installing", 40, ["healthy chains"]),
                                    ("active", 0, ["healthy chains"])]:
            self.setUp()
            self.script.tell(A, "displaced", [], reason="suspect", message="Why.",
                             grants=[grant(0), {**grant(20), "phase": phase}])
            self.script.tell(A, "running", [0, 40])
            self.script.tell(A, "running", [kept])
            self.assert_keeps_grants(*broken)

    def test_a_grant_that_replaces_a_standby_is_no_rescue(self):
        twinned = {**A, "standby": True}
        self.script.tell(twinned, "displaced", [], reason="suspect", message="Why.",
                         grants=[grant(0), {**grant(20), "phase": "installing"}])
        self.script.tell(twinned, "running", [0, 40])
        self.script.tell(twinned, "running", [0])
        self.assert_keeps_grants("healthy chains")

    def test_a_late_revocation_unless_the_majority_was_away(self):
        for away, broken in [([0], ["two seconds"]), ([0, 1], [])]:
            self.setUp()
            self.script.fault("kill", 5, nodes=["west"])
            self.script.fault("kill", 1, controllers=away)
            self.script.time += 1.2
            self.script.tell(A, "revoked", [], reason="failed", message="Why.")
            self.assert_breaks(*broken)

    def test_a_late_revocation_under_a_changing_majority(self):
        for is_back_in_time, broken in [(True, ["two seconds"]), (False, [])]:
            self.setUp()
            self.script.fault("kill", 5, nodes=["west"])
            self.script.fault("pause", 0.4, controllers=[0])
            if is_back_in_time:
                self.script.get(self.running)
            else:
                self.script.time += 1
            self.script.fault("pause", 5, controllers=[1])
            self.script.time += 0.2
            self.script.tell(A, "revoked", [], reason="failed", message="Why.")
            self.assert_breaks(*broken)

    def test_a_fault_that_came_while_the_majority_was_away_counts_from_its_return(self):
        for wait, broken in [(0, []), (1.5, ["two seconds"])]:
            self.setUp()
            self.script.fault("kill", 20, nodes=["west"])
            self.script.fault("kill", 5, controllers=[0, 1])
            self.script.time += 5
            self.script.get(self.running)
            self.script.time += wait
            self.script.tell(A, "revoked", [], reason="failed", message="Why.")
            self.assert_breaks(*broken)

    def test_a_chain_that_was_granted_a_dead_node_before_that_was_known_and_stays_there(self):
        self.script.retire(A)
        self.script.fault("kill", 5, nodes=["west"])
        self.script.put(B, 1)
        self.assert_breaks("two seconds")

    def test_a_list_of_faults_times_a_repair_from_the_earliest_moment(self):
        for line, broken in [("power-loss west 2.1 3.5 9", ["two seconds"]), ("power-loss west 3.1 3.5 9", []),
                             ("lossy west 2.1 3.5 9", [])]:
            self.setUp()
            with tempfile.NamedTemporaryFile("w") as listed:
                print(f"since 1  # a comment\n\n{line}", file=listed, flush=True)
                self.script.entries += fault_times.load(listed.name)
            self.script.time += 1.5
            self.script.tell(A, "revoked", [], reason="failed", message="Why.")
            self.assert_breaks(*broken)

    def test_a_chain_that_is_called_running_again_while_its_path_is_still_dead(self):
        for seconds, broken in [(2.5, []), (10, ["two seconds"])]:
            self.setUp()
            self.script.fault("deaf", seconds, nodes=["west"])
            self.script.tell(A, "displaced", [0], reason="suspect", message="Why.")
            self.script.time += 2
            self.script.tell(A, "running", [0])
            found = repairs.no_chain_returns_to_a_failed_path(History(self.script.entries))
            self.assertEqual([violation.promise for violation in found], broken)

    def test_a_grant_on_a_node_that_failed_long_ago(self):
        self.script.fault("kill", 10, nodes=["west"])
        self.script.tell(A, "revoked", [], reason="failed", message="Why.")
        self.script.time += 2
        self.script.put(B, 1)
        self.assert_breaks("in doubt, never grant")

    def test_a_grant_without_a_quorum(self):
        for how, members, broken in [("cut", [0], True), ("cut", [1], False), ("cut", [0, 1], False),
                                     ("pause", [1, 2], True)]:
            self.setUp()
            self.script.fault(how, 5, controllers=members)
            self.script.put(B, 1)
            self.assert_breaks(*["in doubt, never grant"] * broken)

    def test_half_an_atomic_changeover(self):
        self.script.tell(B, "admitted", [1])
        self.script.changeover([B, C], None, since=3.5)
        self.assert_breaks("atomic")

    def test_an_atomic_changeover_with_a_stranger_inside(self):
        self.script.tell(B, "admitted", [1])
        self.script.tell(A, "running", [0])
        self.script.tell(C, "admitted", [2])
        self.script.changeover([B, C], 200, since=3.5)
        self.assert_breaks("atomic")

    def test_a_read_inside_an_atomic_changeover(self):
        self.script.tell(B, "admitted", [1])
        half = self.script.ledger()
        self.script.tell(C, "admitted", [2])
        self.script.changeover([B, C], 200, since=3.5)
        self.assert_breaks()
        self.script.call("GET", "/v1/ledger", 200, half, since=3.5)
        self.assert_breaks("linearizable")

    def test_a_read_between_a_changeovers_retire_and_its_put(self):
        retired = self.script.tell(A, "retired", [])
        half = self.script.ledger()
        body = {"atomic": True, "changes": [{"op": "retire", "id": "a"}, {"op": "put", "chain": B}]}
        results = [retired, self.script.tell(B, "admitted", [0])]
        self.script.call("POST", "/v1/changeovers", 200, {"results": results}, body, since=3.5)
        self.assert_breaks()
        self.script.call("GET", "/v1/ledger", 200, half, since=3.5)
        self.assert_breaks("linearizable")

    def test_a_plant_that_shrinks_under_a_grant(self):
        for mbps, broken in [(67, []), (66, ["no overbooking"])]:
            self.setUp()
            self.script.call("PUT", "/v1/plant", 200, {"revision": 2}, arena.plant(backbone_mbps=mbps))
            self.assert_breaks(*broken)

    def test_a_grant_on_a_cordoned_node(self):
        self.script.call("POST", "/v1/maintenance", 200, {"revision": 2}, {"action": "cordon", "nodes": ["busy"]})
        self.script.put({**B, "stages": [{"wcet_us": 100, "out_bytes": 1000}]}, 1, code=None)
        for event in self.script.events(3):
            hops = event["line"]["grants"][0]["hops"]
            hops[2:] = [{"link": "busy.east", "from": "east", "runs": [[5, 1, 1042]]},
                        {"node": "busy", "runs": [[7, 1, 1]]},
                        {"link": "busy.east", "from": "busy", "runs": [[8, 1, 1042]]},
                        {"link": "plc-0.east", "from": "east", "runs": [[10, 1, 1042]]}]
        self.assert_breaks("maintenance")

    def test_a_drain_that_revokes(self):
        self.script.call("POST", "/v1/maintenance", 200, {"revision": 2}, {"action": "drain", "nodes": ["west"]})
        self.script.tell(A, "revoked", [], reason="drained", message="Why.")
        self.assert_breaks("healthy chains")

    def test_a_request_for_room_may_move_only_the_chains_that_it_names_and_revokes_none(self):
        for moved, state, slots, broken in [(["a"], "running", [20], []), ([], "running", [20], ["healthy chains"]),
                                            (["a"], "revoked", [], ["healthy chains"])]:
            self.setUp()
            since = self.script.time + 0.5
            self.script.tell(A, state, slots, reason="moved", message="Why.")
            status = self.script.tell(B, "admitted", [0])
            self.script.call("PUT", "/v1/chains/b?make_room=true", 200, {**status, "moved": moved}, B, since)
            self.assert_breaks(*broken)

    def test_w25_an_edit_that_was_asked_for_during_a_false_alarm_and_moves_it(self):
        edited = {**A, "priority": 9, "deadline_us": 40000}
        self.script.tell(A, "displaced", [0], reason="suspect", message="Why.")
        since = self.script.time + 0.5
        self.script.tell(A, "running", [0])
        self.script.call("PUT", "/v1/chains/a", 200, self.script.tell(edited, "running", [10]), edited, since)
        self.assertIn("edits_keep_their_grants", self.broken_rules())

    def test_an_edit_that_moves_a_chain(self):
        edited, since = {**A, "priority": 9, "deadline_us": 40000}, self.script.time + 0.5
        for slots, broken in [([0], []), ([10], ["edits keep grants"])]:
            self.setUp()
            self.script.call("PUT", "/v1/chains/a", 200, self.script.tell(edited, "running", slots), edited, since)
            self.assert_breaks(*broken)

    def test_a_frame_rate_with_too_few_instances_or_too_long_a_wait(self):
        for rate_hz, wait_us, broken in [(100, 25000, []), (100.001, 0, ["on time"]), (100, 30000, ["on time"])]:
            self.setUp()
            self.script.put({**B, "rate_hz": rate_hz, "period_us": 10000}, 1, code=None)
            for event in self.script.events(3):
                event["line"]["wait_us"] = wait_us
            self.assert_breaks(*broken)

    def test_a_frame_that_would_have_to_be_cut(self):
        self.script.put(B, 1, code=None)
        for event in self.script.events(3):
            event["line"]["grants"][0]["hops"][0]["runs"] = [[0, 2, 521]]
        self.assert_breaks("on time")

    def test_two_grants_of_one_chain_share_a_slot_only_in_the_same_phase(self):
        for release_us, broken in [(0, []), (125, ["no overbooking"])]:
            self.setUp()
            self.script.put(B, 1, code=None)
            for event in self.script.events(3):
                event["line"]["grants"].append({**grant(1), "release_us": release_us})
            self.assert_breaks(*broken)

    def test_a_steady_chain_that_loses_cycles(self):
        for cycles, jitter, lost, broken in [(10000, 1, 0, []), (10000, 0, 1, ["healthy chains"]),
                                             (10000, 11, 0, ["on time"]), (5000, 0, 0, ["healthy chains"])]:
            self.setUp()
            self.script.entries[0]["steady"] = ["a"]
            self.script.time += 100
            self.script.delivery(cycles - 100, jitter, lost)
            self.script.delivery(cycles, jitter, lost)
            self.assert_breaks(*broken)

    def test_a_move_whose_two_grants_both_count(self):
        """The chain was asked for at 0.5 s and moved at 13.5 s, and the last report comes at 28 s."""
        for period_us, cycles, broken in [(10000, 2750, []), (10000, 2760, ["counted once"]),
                                          (5000, 4200, []), (5000, 4210, ["counted once"])]:
            self.setUp()
            self.script.time += 10
            moved = {**MOVED_A, "period_us": period_us}
            self.script.put(moved, 10)
            self.script.tell(moved, "running", [10])
            self.script.time += 10
            self.script.delivery(cycles - 100, 0, 0)
            self.script.delivery(cycles, 0, 0)
            self.assert_breaks(*broken)

    def test_cycles_are_due_while_a_chain_waits_for_its_repair_and_not_after_its_revocation(self):
        """It held a grant from 0.5 s, had none from 4 s, and was revoked at 5 s."""
        for cycles, broken in [(450, []), (460, ["counted once"])]:
            self.setUp()
            self.script.fault("kill", 5, nodes=["west"])
            self.script.tell(A, "displaced", [], reason="path_failed", message="Why.")
            self.script.tell(A, "revoked", [], reason="path_failed", message="Why.")
            self.script.delivery(cycles, 0, 0)
            self.assert_breaks(*broken)

    def test_cycles_that_are_counted_while_a_chain_is_retired(self):
        """It held a grant from 0.5 to 4 s, and again from 105.5 s until the last report at 110 s."""
        for cycles, broken in [(800, []), (810, ["counted once"])]:
            self.setUp()
            self.script.retire(A)
            self.script.time += 100
            self.script.put(MOVED_A, 0)
            self.script.tell(MOVED_A, "running", [0])
            self.script.delivery(cycles - 100, 0, 0)
            self.script.delivery(cycles, 0, 0)
            self.assert_breaks(*broken)

    def test_a_running_chain_that_does_not_deliver(self):
        for cycles, lost in [(100, 0), (200, 1)]:
            self.setUp()
            self.script.delivery(100, 0, 0)
            self.script.delivery(cycles, 0, lost)
            self.assert_breaks("on time", *["healthy chains"] * lost)

    def test_a_bad_spec_is_not_running_even_if_a_fault_hit_the_old_one(self):
        doomed = {**MOVED_A, "labels": {"doomed": "yes"}}
        new = {"release_us": 0, "hops": [{"link": "busy.east", "from": "east", "runs": [[4, 1, 1042]]}]}
        for node in ("west", "busy"):
            self.setUp()
            self.script.tell(doomed, "admitted", [], grants=[new, {**grant(0), "spec": A}])
            self.script.fault("silence", 1, nodes=[node])
            self.script.tell(doomed, "running", [], grants=[new])
            self.script.time += 20
            self.script.delivery(100, 0, 0)
            self.script.delivery(200, 0, 100)
            self.assertEqual(len(list(delivery.running_chains_deliver(History(self.script.entries)))), 1)

    def test_counts_that_fall(self):
        self.script.delivery(100, 0, 0)
        self.script.delivery(99, 0, 0)
        self.script.delivery(200, 0, 0)
        self.assert_breaks("counts never fall")

    def test_healthy_chains_that_are_late_too_often(self):
        for late, broken in [(1, []), (2, ["on time"])]:
            self.setUp()
            self.script.delivery(0, 0, 0)
            self.script.time += 10
            self.script.delivery(1100, late, 0)
            self.assert_breaks(*broken)

    def test_a_step_of_plant_time(self):
        for step_us, broken in [(0, []), (100000, ["in doubt, never grant"])]:
            self.setUp()
            for plant_us in (1000000, 2000000 + step_us):
                self.script.call("GET", "/v1/cluster", 200, {"plant_us": plant_us}, since=self.script.time + 0.99)
            self.assert_breaks(*broken)

    def test_a_grant_on_a_failed_part_or_a_bad_link_by_the_leaders_own_clock(self):
        for how, seconds, is_late in [("cut", 0.5, False), ("cut", 0.7, True), ("bad link", 2.4, False),
                                      ("bad link", 2.6, True)]:
            self.setUp()
            self.script.fault(how, 10, nodes=["backbone"])
            self.script.time += 3
            self.script.tell(B, "admitted", [1], changed={"at": f"1970-01-01T00:00:0{3.1 + seconds:.3f}Z"})
            self.assertEqual("failed_parts_get_no_grant" in self.broken_rules(), is_late)

    def test_a_ledger_that_fails_verify(self):
        self.script.entries.append({"kind": "audit", "revision": 2, "faults": "a is not proven"})
        self.assert_breaks("on time")

    def test_a_process_that_dies_by_itself(self):
        self.script.entries.append({"kind": "trouble", "message": "controller-0 had stopped by itself"})
        self.assert_breaks("recovers")

    def test_a_revoked_token_that_gets_a_later_revision_or_an_answer(self):
        for streamed, code, broken in [(None, 401, []), (3, 401, ["revoked tokens"]), (None, 409, ["revoked tokens"])]:
            self.setUp()
            self.script.entries.append({"kind": "token", "revoked": 2, "streamed": streamed, "codes": [503, code]})
            self.assert_breaks(*broken)
