"""The checker passes what attached programs rightly see, and catches each kind of spoiled frame."""
from unittest import mock

from checker.history import History
from checker.rules.programs import payloads_are_true
from script import ScriptedTest, grant, spec

OLD = {**spec("a", 1), "attached": True}
NEW = {**OLD, "bytes": 999}
PERIOD_US, FRAMES, SWITCH = 10000, 8, 4


class Frames(ScriptedTest):
    """A timed change takes effect at the fifth of eight frames."""

    def setUp(self):
        super().setUp()
        script, at = self.script, "1970-01-01T00:00:06.000Z"
        script.put(OLD, 0)
        script.tell(OLD, "running", [0])
        following = {"change": "move", "spec": NEW, "at": at, "at_us": SWITCH * PERIOD_US, "ready": True}
        status = script.tell(OLD, "running", [], grants=[grant(0), {**grant(2), "spec": NEW, "upcoming": True}],
                             next=following)
        script.call("POST", "/v1/changeovers", 200, {"results": [status]},
                    {"at": at, "changes": [{"op": "put", "chain": NEW}]}, since=3.5)
        script.tell(NEW, "running", [2])
        self.turns, self.results = [], []
        for k in range(FRAMES):
            both = {"name": "a", "chain": "a", "pid": 1, "instance": k * PERIOD_US, "at": 6 + (k - SWITCH) / 100}
            version = (OLD if k < SWITCH else NEW)["bytes"]
            self.turns.append({"kind": "turn", "role": "source", "node": "cam-0", "version": version, "stage": 0,
                               "is_good": True, **both})
            self.results.append({"kind": "result", "role": "sink", "node": "plc-0", "content": [version, 0], **both,
                                 "cause": None, "programs": [], "age_us": 1000, "late_us": -1000})

    def assert_finds(self, *rules):
        self.script.entries += self.turns + self.results
        self.assertEqual(self.broken_rules(), set(rules))

    def give(self, k, its_spec):
        self.turns[k]["version"] = self.results[k]["content"][0] = its_spec["bytes"]

    def test_good_frames_pass(self):
        self.assert_finds()

    def test_a_result_that_meets_its_deadline_but_not_its_booking(self):
        self.results[2] |= {"age_us": 28000, "late_us": -2000}
        self.assert_finds("results_are_no_later_than_booked")

    def test_a_result_before_its_release(self):
        self.results[2]["age_us"] = -1
        self.assert_finds("results_are_not_too_early")

    def test_a_result_before_the_time_that_its_sink_asked_for(self):
        for asked_us, age_us, is_right in [(5000, 5000, True), (5000, 4999, False), (30001, 29001, True)]:
            with mock.patch.dict(OLD, deliver_at_us=asked_us):
                self.setUp()
                for result in self.results[:SWITCH]:
                    result["age_us"] = age_us
                self.assert_finds(*[] if is_right else ["results_are_not_too_early"])

    def test_a_corrupt_result(self):
        self.results[2]["content"] = None
        self.assert_finds("payloads_are_true")

    def test_a_result_by_another_program(self):
        self.results[2]["programs"] = ["stranger"]
        self.assert_finds("payloads_are_true")

    def test_a_stage_that_gets_a_corrupt_frame(self):
        self.turns.append({**self.turns[0], "role": "stage", "stage": 1, "version": None, "inputs": [None]})
        self.assert_finds("payloads_are_true")

    def test_two_cameras_may_differ_only_while_one_has_not_confirmed_an_abort(self):
        abort = {"failed_change": {"reason": "undone"}}
        for more, is_right in [({}, False), (abort, False), ({"unconfirmed": ["cam-1"]}, False),
                               ({**abort, "unconfirmed": ["cam-1"]}, True)]:
            self.setUp()
            self.script.time -= 1
            self.script.tell(OLD, "admitted", [0], **more)
            self.script.entries += [*self.turns, {**self.turns[-1], "node": "cam-1", "version": OLD["bytes"]}]
            self.assertEqual(not list(payloads_are_true(History(self.script.entries))), is_right)

    def test_a_repeated_result(self):
        self.results.insert(2, self.results[2])
        self.assert_finds("results_come_once_and_in_order")

    def test_a_second_turn_in_a_period(self):
        for entries in (self.turns, self.results):
            entries.insert(3, {**entries[2], "instance": entries[2]["instance"] + 125})
        self.assert_finds("no_period_has_two_turns")

    def test_a_frame_that_is_never_told_also_during_a_fault(self):
        self.script.entries.append({"kind": "fault", "how": "pause", "controllers": [], "nodes": ["west"], "links": [],
                                    "start": 5, "end": 5.5})
        del self.results[2]
        self.assert_finds("each_frame_is_told")

    def test_a_lost_frame_may_be_told_in_another_phase_only_before_one_of_its_own_has_come(self):
        for lost, is_right in [(1, True), (2, False)]:
            self.setUp()
            self.script.entries.append({"kind": "fault", "how": "pause", "controllers": [], "nodes": [],
                                        "links": ["backbone"], "start": 5, "end": 5.5})
            for k in range(1, FRAMES):
                self.turns[k]["instance"] += 125
                self.results[k] |= {"cause": "lost", "content": None} if k == lost else {
                    "instance": self.turns[k]["instance"]}
            self.assert_finds(*["each_frame_is_told"] * (not is_right))

    def test_a_period_with_no_turn(self):
        del self.turns[2], self.results[2]
        self.assert_finds("healthy_sources_get_every_turn", "healthy_sinks_get_every_result")

    def test_a_lost_or_late_result_of_a_healthy_chain(self):
        for change in ({"cause": "lost", "content": None}, {"late_us": 30000}):
            self.setUp()
            self.results[2] |= change
            self.assert_finds("healthy_sinks_get_every_result")

    def test_a_retire_stops_only_the_frames_that_are_not_yet_released(self):
        """The streams tell of it at 7 s, after the last result."""
        for decided, age_us, is_right in [("06.029", 1000, True), ("06.040", 1000, False), ("06.029", 50000, False)]:
            self.setUp()
            self.script.retire(NEW)["reply"]["changed"] = changed = {"at": f"1970-01-01T00:00:{decided}Z"}
            for event in self.script.events(self.script.revision):
                event["line"]["changed"] = changed
            self.results[-1] |= {"cause": "no_grant", "content": None, "age_us": age_us}
            self.assert_finds(*["healthy_sinks_get_every_result"] * (not is_right))

    def test_a_switch_at_another_instance(self):
        for k, its_spec in [(SWITCH - 1, NEW), (SWITCH, OLD)]:
            self.setUp()
            self.give(k, its_spec)
            self.assert_finds("timed_switches_are_exact")

    def test_a_later_frame_of_the_old_spec(self):
        self.give(SWITCH + 2, OLD)
        self.assert_finds("specs_change_at_one_instance", "timed_switches_are_exact")

    def test_a_bad_spec_that_is_never_taken_back(self):
        for is_taken_back in (True, False):
            self.setUp()
            doomed, since = {**OLD, "bytes": 998, "labels": {"doomed": "yes"}}, self.script.time + 0.5
            status = self.script.tell(doomed, "admitted", [4], change_id=5)
            self.script.call("PUT", "/v1/chains/a", 200, status, doomed, since)
            if is_taken_back:
                self.script.tell(NEW, "running", [2], failed_change={})
            self.assert_finds(*["failed_trials_are_taken_back"] * (not is_taken_back))
