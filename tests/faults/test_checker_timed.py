"""The checker allows timed changes and readmission as they are promised, and no more."""
import unittest

import check
from history import History
from script import Script, grant, spec

AT, LATE, EARLY = "2031-05-04T06:00:00.000Z", "2031-05-04T06:00:00.020Z", "2031-05-04T05:00:00.000Z"
A, B, NEXT_A = spec("a", 1), spec("b", 2), {**spec("a", 3), "bytes": 999}


class TimedHistories(unittest.TestCase):
    def setUp(self):
        self.script = Script()
        for slot, chain in enumerate((A, B)):
            self.script.put(chain, slot)
            self.script.tell(chain, "running", [slot])

    def assert_breaks(self, *promises):
        found = check.violations(History(self.script.entries), timed=True)
        self.assertEqual({violation.promise for violation in found}, set(promises), check.describe(found))

    def set_changeover(self, code=200):
        """It moves a and retires b."""
        script, since, when = self.script, self.script.time + 0.5, {"at": AT, "at_us": 1000, "ready": True}
        grants = [grant(0), {**grant(2), "spec": NEXT_A, "upcoming": True}]
        results = [script.tell(A, "running", [], grants=grants, next={"change": "move", "spec": NEXT_A, **when}),
                   script.tell(B, "running", [1], next={"change": "retire", **when})]
        body = {"at": AT, "changes": [{"op": "put", "chain": NEXT_A}, {"op": "retire", "id": "b"}]}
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
        self.assert_breaks("atomic")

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
