"""The checker allows timed changes and readmission as they are promised, and no more."""
from script import ScriptedTest, grant, spec

AT, LATE, EARLY = "1970-01-01T00:00:10.000Z", "1970-01-01T00:00:10.020Z", "1970-01-01T00:00:09.900Z"
A, B, NEXT_A = spec("a", 1), spec("b", 2), {**spec("a", 3), "bytes": 999}


class TimedHistories(ScriptedTest):
    def setUp(self):
        super().setUp()
        for slot, chain in enumerate((A, B)):
            self.script.put(chain, slot)
            self.script.tell(chain, "running", [slot])

    def set_changeover(self, code=200, **more):
        """It moves a and retires b."""
        script, since, when = self.script, self.script.time + 0.5, {"at": AT, "at_us": 1000, "ready": True, **more}
        grants = [grant(0), {**grant(2), "spec": NEXT_A, "upcoming": True}]
        results = [script.tell(A, "running", [], grants=grants, next={"change": "move", "spec": NEXT_A, **when}),
                   script.tell(B, "running", [1], next={"change": "retire", **when})]
        body = {"at": when["at"], "changes": [{"op": "put", "chain": NEXT_A}, {"op": "retire", "id": "b"}]}
        script.call("POST", "/v1/changeovers", code, {"results": results} if code == 200 else {}, body, since)

    def switch(self, at=LATE):
        self.script.tell(NEXT_A, "running", [2], changed={"at": at})
        self.script.tell(B, "retired", [], changed={"at": at})

    def test_a_switch_passes(self):
        self.set_changeover()
        self.switch()
        self.assert_breaks()

    def test_a_cancellation_passes(self):
        self.set_changeover()
        since = self.script.time + 0.5
        for slot, chain in enumerate((A, B)):
            self.script.tell(chain, "running", [slot])
        self.script.call("DELETE", f"/v1/changeovers/{AT}", 200, {"revision": self.script.revision}, since=since)
        self.assert_breaks()

    def test_a_refused_changeover_that_is_set(self):
        self.set_changeover(code=409)
        self.assert_breaks("nothing refused takes effect")

    def test_a_timed_change_that_vanishes(self):
        self.set_changeover()
        self.script.tell(A, "running", [0])
        self.assert_breaks("admitted is saved")

    def test_half_a_switch(self):
        self.set_changeover()
        self.script.tell(NEXT_A, "running", [2], changed={"at": LATE})
        self.assert_breaks("atomic")

    def test_an_early_switch(self):
        self.set_changeover()
        self.switch(EARLY)
        self.assert_breaks("timed")

    def test_a_switch_that_is_late_or_never_made(self):
        for is_made in (True, False):
            self.setUp()
            self.set_changeover()
            self.script.time += 3
            self.switch() if is_made else self.script.put(spec("c", 4), 3)
            self.assert_breaks("timed")

    def test_a_revoked_chain_reserves_only_what_is_timed_or_drains_and_that_is_booked(self):
        for kind, slot, broken in [({"phase": "active", "upcoming": True}, 2, []), ({"phase": "draining"}, 2, []),
                                   ({"phase": "active"}, 2, ["revocations are told"]),
                                   ({"phase": "draining"}, 1, ["no overbooking"])]:
            self.setUp()
            self.script.fault("kill", 1.5, nodes=["west"])
            self.script.tell(A, "revoked", [], reason="path_failed", message="Why.", reserved=[grant(slot) | kind])
            self.assert_breaks(*broken)

    def test_one_that_is_not_armed_is_aborted_a_second_before_its_time(self):
        for is_ready, ended, broken in [(False, "09.000", []), (True, "09.000", ["changes"]),
                                        (False, "08.500", ["timed"])]:
            self.setUp()
            self.set_changeover(ready=is_ready, change_id=5)
            for slot, chain in enumerate((A, B)):
                self.script.tell(chain, "running", [slot], changed={"at": f"1970-01-01T00:00:{ended}Z"})
            self.script.read_change(5, "aborted", reason="too_late")
            self.assert_breaks(*broken)

    def test_only_a_fault_in_its_way_explains_that_one_was_not_armed(self):
        at = "1970-01-01T00:00:20.000Z"
        for fault, is_in_the_way in [({"nodes": ["west"]}, True), ({"nodes": ["busy"]}, False),
                                     ({"controllers": [1], "seconds": 12}, True), ({"controllers": [1]}, False),
                                     ({"how": "management cut", "deaf_nodes": ["east"], "seconds": 12}, True),
                                     ({"how": "management cut", "deaf_nodes": ["busy"], "seconds": 12}, False)]:
            self.setUp()
            self.set_changeover(at=at, ready=False, change_id=5)
            self.script.fault(**{"how": "pause", "seconds": 0.2, **fault})
            self.script.time = 18
            for slot, chain in enumerate((A, B)):
                self.script.tell(chain, "running", [slot], changed={"at": "1970-01-01T00:00:19.000Z"})
            self.script.read_change(5, "aborted", reason="too_late")
            self.assert_breaks(*["timed"] * (not is_in_the_way))

    def come_back(self, chain):
        self.script.put(chain, 3)
        self.script.fault("kill", 1.5, nodes=["west"])
        self.script.tell(chain, "revoked", [], reason="path_failed", message="Why.")
        self.script.tell(chain, "admitted", [3])

    def test_a_chain_comes_back_if_it_has_asked_to(self):
        self.come_back({**spec("c", 4), "readmit": True})
        self.assert_breaks()

    def test_no_other_chain_does(self):
        self.come_back(spec("c", 4))
        self.assert_breaks("the first decision stands")
