"""The checker sees who got the room after a failure, and what the history tells."""
from script import ScriptedTest, grant, spec

LOST, TWIN = {**spec("lost", 1), "sink": "plc-1"}, {**spec("twin", 1), "sink": "plc-1"}
REASON = {"reason": "path_failed", "message": "Why."}


def by_the_racks(slot):
    """Only the other grants of these tests avoid rack-a."""
    hops = to_plc_1(slot)["hops"]
    hops[2:] = [{"link": "rack-a.east", "from": "east", "runs": [[slot + 4, 1, 1042]]},
                {"link": "rack-a.east", "from": "rack-a", "runs": [[slot + 6, 1, 1042]]},
                {"link": "plc-1.east", "from": "east", "runs": [[slot + 8, 1, 1042]]}]
    return {"release_us": 0, "hops": hops}


def to_plc_1(slot):
    hops = grant(slot)["hops"]
    return {"release_us": 0, "hops": [*hops[:2], {**hops[2], "link": "plc-1.east"}]}


class Room(ScriptedTest):
    def admit(self, chain, its_grant):
        since = self.script.time + 0.5
        status = self.script.tell(chain, "running", [], grants=[its_grant], changed={"by": "admin"})
        self.script.call("PUT", f"/v1/chains/{chain['id']}", 200, status, chain, since)

    def tell(self, chain, state, *grants, **part):
        self.script.time -= 0.9
        self.script.tell(chain, state, [], grants=list(grants), changed={"by": "cluster"}, **part,
                         **(REASON if state in ("displaced", "revoked") else {}))

    def displace(self, *chains, **part):
        for slot, chain in enumerate(chains):
            self.admit(chain, by_the_racks(slot))
        self.script.fault("kill", 5, nodes=["rack-a"])
        for slot, chain in enumerate(chains):
            self.tell(chain, "displaced", by_the_racks(slot), **part)

    def test_a_newcomer_that_takes_a_displaced_chains_room(self):
        for deadline_us, broken in [(LOST["deadline_us"], ["room"]), (50000, [])]:
            self.setUp()
            self.displace(LOST)
            self.script.time -= 0.5
            self.admit({**TWIN, "deadline_us": deadline_us}, to_plc_1(20))
            self.tell(LOST, "revoked")
            self.assert_breaks(*broken)

    def test_w19_a_newcomer_may_take_it_between_two_alarms_only_if_the_first_had_another_cause(self):
        for part, is_thief in [({"link": "plc-1.east"}, False), ({"link": "rack-a.east"}, True),
                               ({"node": "rack-a"}, True)]:
            self.setUp()
            self.displace(LOST, **part)
            self.tell(LOST, "running", by_the_racks(0))
            self.script.time -= 0.5
            self.admit(TWIN, to_plc_1(20))
            self.tell(LOST, "displaced", by_the_racks(0), node="rack-a")
            self.tell(LOST, "revoked")
            self.assertEqual("room_goes_to_the_right_chain" in self.broken_rules(), is_thief, part)

    def test_a_lower_priority_that_takes_it(self):
        for priority, broken in [(4, ["room"]), (5, [])]:
            self.setUp()
            twin = {**TWIN, "priority": priority}
            self.displace(LOST, twin)
            self.tell(twin, "displaced", to_plc_1(20))
            self.tell(twin, "running", to_plc_1(20))
            self.tell(LOST, "revoked")
            self.assert_breaks(*broken)

    def revoke(self, *chains):
        self.displace(*chains)
        for chain in chains:
            self.tell(chain, "revoked")

    def test_a_lower_priority_that_comes_back_first(self):
        for priority, broken in [(4, ["room"]), (5, [])]:
            self.setUp()
            twin = {**TWIN, "priority": priority, "readmit": True}
            self.revoke({**LOST, "readmit": True}, twin)
            self.tell(twin, "admitted", to_plc_1(20))
            self.assert_breaks(*broken)

    def test_a_chain_that_waits_beside_free_room(self):
        for code, broken in [(200, ["room"]), (409, [])]:
            self.setUp()
            self.revoke(chain := {**LOST, "readmit": True})
            probe = {**chain, "id": "lost-probe"}
            self.script.call("PUT", "/v1/chains/lost-probe?dry_run=true", code,
                             {"id": "lost-probe", "state": "admitted", "revision": 0}, probe)
            self.assert_breaks(*broken)

    def read_history(self, *entries):
        self.script.call("GET", "/v1/history", 200,
                         {"revision": self.script.revision, "omitted": 0, "entries": entries})

    def test_a_revocation_that_the_history_does_not_tell_once(self):
        for times, broken in [(0, ["history"]), (1, []), (2, ["history"])]:
            self.setUp()
            self.revoke(LOST)
            self.read_history(*[{"kind": "state", "chain": "lost", "state": "revoked"}] * times)
            self.assert_breaks(*broken)

    def test_requests_that_the_history_does_not_tell_once(self):
        added, refused = ({"kind": kind, "chain": "a", "message": kind} for kind in ("added", "refused"))
        for entries, broken in [([added, refused], []), ([added], ["history"]), ([refused], ["history"]),
                                ([added, added, refused], ["history"])]:
            self.setUp()
            status = self.script.tell(spec("a", 1), "admitted", [0], changed={"message": "added"})
            self.script.call("PUT", "/v1/chains/a?message=added", 200, status, spec("a", 1), since=0.5, key="added")
            self.script.call("PUT", "/v1/chains/a?message=refused", 409, {}, spec("a", 2), key="refused")
            self.read_history(*entries)
            self.assert_breaks(*broken)

    def test_controllers_that_tell_different_histories(self):
        self.read_history()
        self.read_history({"kind": "plant"})
        self.assert_breaks("history")
