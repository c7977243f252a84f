"""The checker passes a good history of protected chains, and names the broken promise in each doctored one."""
from script import ScriptedTest

DEVICES = {"nodes": ["sensor", "east", "valve"], "links": ["sensor.east", "valve.east"]}


def path(node, slot, job_slot=None, rack="rack-a"):
    """Its job takes one of the node's two lanes for one slot."""
    job_slot = job_slot or slot + 6

    def link(name, sender, at):
        return {"link": name, "from": sender, "runs": [[at, 1, 142]]}

    return {"release_us": 0, "phase": "active", "hops": [
        link("sensor.east", "sensor", slot), link(f"{rack}.east", "east", slot + 2),
        link(f"{node}.{rack}", rack, slot + 4), {"node": node, "runs": [[job_slot, 1, 1]]},
        link(f"{node}.{rack}", node, job_slot + 1), link(f"{rack}.east", rack, job_slot + 3),
        link("valve.east", "east", job_slot + 5)]}


def fallback(covers, node, slot, **more):
    return {**path(node, slot, **more), "covers": {"nodes": [covers], "links": []}}


def exposed(node, *more):
    return {"nodes": [*DEVICES["nodes"], "rack-a", *more],
            "links": [*DEVICES["links"], "rack-a.east", f"{node}.rack-a"]}


class DoctoredHistories(ScriptedTest):
    def setUp(self):
        super().setUp()
        self.admit("a", "spare-1", 0)

    def admit(self, name, node, slot, stage=(), spec=(), **changes):
        """Its fallback always runs in the same slot of spare-4."""
        spec = {"id": name, "source": "sensor", "sink": "valve", "deadline_us": 30000, "bytes": 100,
                "protection": "edge", "stages": [{"wcet_us": 100, "out_bytes": 100, **dict(stage)}], **dict(spec)}
        fields = {"grants": [path(node, slot)], "fallbacks": [fallback(node, "spare-4", slot, job_slot=60)],
                  "exposed": exposed(node), "gap_us": 20000, **changes}
        since = self.script.time + 0.5
        status = self.script.tell(spec, "admitted", [], **fields)
        self.script.call("PUT", f"/v1/chains/{name}", 200, status, spec, since)
        self.change(name, state="running")

    def change(self, name, **changes):
        status = {**self.script.latest[name], **changes}
        del status["id"], status["revision"]
        self.script.tell(status.pop("spec"), status.pop("state"), [], **status)

    def revoke(self):
        self.change("a", state="revoked", grants=[], fallbacks=[], reason="no_room", message="Why.")

    def test_the_reserve_is_shared_between_failures_but_not_within_one(self):
        for third, broken in [("spare-2", []), ("spare-1", ["no overbooking"])]:
            self.setUp()
            self.admit("b", "spare-1", 10)
            self.admit("c", third, 20)
            self.assert_breaks(*broken)

    def test_a_grant_that_takes_the_reserve(self):
        for job_slot, broken in [(61, []), (60, ["no overbooking"])]:
            self.setUp()
            self.admit("b", "spare-1", 10)
            self.admit("c", "spare-4", 20, spec={"protection": "none"}, grants=[path("spare-4", 20, job_slot)],
                       fallbacks=[])
            self.assert_breaks(*broken)

    def test_a_program_counts_once_on_a_node_also_for_a_fallback(self):
        for program, memory_mb, broken in [("one", 3000, []), ("two", 1000, []), ("two", 1001, ["no overbooking"])]:
            self.setUp()
            self.admit("b", "spare-2", 10, stage={"program": "one", "memory_mb": 2000})
            self.admit("c", "spare-3", 20, stage={"program": program, "memory_mb": memory_mb})
            self.assert_breaks(*broken)

    def test_a_fallback_that_is_of_no_use(self):
        for doctored, broken in [(fallback("spare-1", "spare-1", 0, job_slot=60), "protected"),
                                 ({**fallback("spare-1", "spare-4", 1), "release_us": 125}, "protected"),
                                 (fallback("spare-1", "spare-4", 0, job_slot=240), "on time")]:
            self.setUp()
            self.change("a", fallbacks=[doctored])
            self.assert_breaks(broken)

    def test_a_status_that_hides_a_missing_fallback(self):
        told = exposed("spare-1", "spare-1")
        for changes, broken in [({"exposed": told, "protection_missing": True}, []), ({"exposed": told}, ["protected"]),
                                ({"protection_missing": True}, ["protected"]), ({}, ["protected"])]:
            self.setUp()
            self.change("a", fallbacks=[], **changes)
            self.assert_breaks(*broken)

    def test_a_chain_that_is_admitted_unprotected_unless_there_is_no_way_around(self):
        for stage, broken in [({"on": ["spare-2"]}, []), ({}, ["protected"])]:
            self.setUp()
            self.admit("b", "spare-2", 10, stage, fallbacks=[], exposed=exposed("spare-2", "spare-2"),
                       protection_missing=True)
            self.assert_breaks(*broken)

    def test_a_stated_gap_that_is_longer_than_the_survival_time(self):
        self.admit("b", "spare-2", 10, spec={"survival_us": 19999})
        self.assert_breaks("protected")

    def test_a_status_that_still_counts_on_a_dead_fallback(self):
        self.script.fault("kill", 5, nodes=["spare-4"])
        self.assert_breaks("protected")
        self.change("a", fallbacks=[], exposed=exposed("spare-1", "spare-1"), protection_missing=True)
        self.assert_breaks()

    def test_a_revocation_by_one_failure_that_it_was_protected_against(self):
        for nodes, broken in [(["spare-1"], ["protected"]), (["rack-a"], []), (["spare-1", "spare-4"], [])]:
            self.setUp()
            for node in nodes:
                self.script.fault("kill", 5, nodes=[node])
            self.revoke()
            self.assert_breaks(*broken)

    def test_a_repair_may_be_taken_back_only_within_its_two_seconds(self):
        for wait, broken in [(-0.5, []), (0.5, ["healthy chains"])]:
            super().setUp()
            self.admit("b", "spare-2", 10, spec={"protection": "none"}, fallbacks=[])
            self.script.fault("kill", 1.5, nodes=["spare-2"])
            self.change("b", state="displaced", reason="path_suspect", message="Why.")
            self.change("b", state="running", grants=[path("spare-3", 10)])
            self.script.time += wait
            self.change("b", state="displaced", grants=[])
            self.assert_breaks(*broken)

    def test_a_longer_gap_than_stated_while_no_controller_works(self):
        for lost, broken in [(2, []), (3, ["protected"])]:
            self.setUp()
            self.script.delivery(100, 0, 0)
            self.script.fault("pause", 5, controllers=[0, 1, 2])
            self.script.fault("pause", 3, nodes=["spare-1"])
            self.script.time += 6
            self.script.delivery(800, 0, lost)
            self.script.entries.append({"kind": "end", "at": self.script.time})
            self.assert_breaks(*broken)
