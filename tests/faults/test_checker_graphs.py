"""The checker books the seats of batches and the messages of graphs, and walks a graph's grant."""
import copy

from checker.history import History
from checker.rules import bystanders, repairs
from script import ScriptedTest


def link(name, sender, slot, **more):
    return {"link": name, "from": sender, "runs": [[slot, 1, 142]], **more}


GRAPH = {"id": "g", "deadline_us": 30000,
         "sources": [{"node": "sensor", "bytes": 100}, {"node": "plc-0", "bytes": 100}],
         "stages": [{"name": "fuse", "wcet_us": 100, "out_bytes": 100}],
         "sinks": [{"node": "valve"}, {"node": "plc-1", "from": "sensor", "deadline_us": 1000}]}
HOPS = [link("sensor.east", "sensor", 0), link("busy.east", "east", 2), link("plc-1.east", "east", 2, after=[0]),
        link("plc-0.east", "plc-0", 0, after=[]), link("busy.east", "east", 2),
        {"node": "busy", "runs": [[4, 1, 1]], "after": [1, 4]}, link("busy.east", "busy", 5),
        link("valve.east", "east", 7)]


class GraphsAndBatches(ScriptedTest):
    def admit(self, chain, *grants):
        since = self.script.time + 0.5
        status = self.script.tell(chain, "admitted", [], grants=[{"release_us": 0, "hops": hops} for hops in grants])
        self.script.call("PUT", f"/v1/chains/{chain['id']}", 200, status, chain, since)

    def test_a_good_graph_passes(self):
        self.admit(GRAPH, HOPS)
        self.assert_breaks()

    def test_a_join_that_lacks_an_input_or_starts_before_one_and_a_late_sink(self):
        for index, change in [(5, {"after": [1]}), (4, {"runs": [[3, 1, 142]]}), (2, {"runs": [[9, 1, 142]]})]:
            self.setUp()
            self.admit(GRAPH, [hop | change if i == index else hop for i, hop in enumerate(HOPS)])
            self.assert_breaks("on time")

    def test_only_the_same_message_shares_a_slot(self):
        for other, broken in [(1, []), (4, ["no overbooking"])]:
            self.setUp()
            first, second = copy.deepcopy(HOPS), copy.deepcopy(HOPS)
            first[1]["runs"] = second[other]["runs"] = [[2, 1, 8000]]
            self.admit(GRAPH, first, second)
            self.assert_breaks(*broken)

    def seat(self, name, first, seats=2, program="p"):
        """One frame takes two slots of the busy node's only lane, and two take four."""
        job = {"node": "busy", "runs": [[first, 2 * seats, 1]], "seats": seats}
        self.admit({"id": name, "source": "sensor", "sink": "valve", "deadline_us": 30000, "bytes": 100,
                    "stages": [{"program": program, "wcet_us": [250, 500], "out_bytes": 100}]},
                   [*HOPS[:2], job, link("busy.east", "busy", 20), link("valve.east", "east", 22)])

    def test_a_batch_takes_a_lane_for_as_long_as_its_frames_need(self):
        for others, broken in [([(4, 2)], []), ([(6, 1)], []), ([(4, 2), (6, 1)], ["no overbooking"]),
                               ([(4, 2), (4, 2)], ["no overbooking"]), ([(4, 2, "q")], ["no overbooking"])]:
            self.setUp()
            for index, seat in enumerate([(4, 2), *others]):
                self.seat(f"c{index}", *seat)
            self.assert_breaks(*broken)

    def test_a_chain_with_a_seat_moves_only_if_the_history_says_why(self):
        for purpose, violations in [("merge", 0), (None, 1)]:
            self.setUp()
            self.seat("c", 4)
            status = self.script.latest["c"]
            self.script.tell(status["spec"], "running", [], grants=status["grants"])
            moved = copy.deepcopy(status["grants"])
            moved[0]["hops"][2]["runs"] = [[10, 4, 1]]
            self.script.tell(status["spec"], "running", [], grants=moved)
            entries = [{"kind": "moved", "chain": "c", "revision": self.script.revision, "purpose": purpose}]
            self.script.call("GET", "/v1/history", 200, {"revision": 3, "omitted": 0, "entries": entries})
            found = bystanders.healthy_chains_keep_their_grants(History(self.script.entries))
            self.assertEqual(len(list(found)), violations)

    def test_a_torn_graph_lists_what_its_old_grant_needs_while_a_clear_one_installs(self):
        links = ["sensor.east", "busy.east", "plc-0.east", "valve.east"]
        nodes = ["sensor", "east", "plc-0", "plc-1", "busy", "valve"]
        clear = {"release_us": 0, "hops": [*HOPS[:2], *HOPS[3:5]], "phase": "installing"}
        for exposed, violations in [(links, 0), (links[:-1], 1)]:
            self.setUp()
            self.script.fault("silence", 10)
            self.script.entries[-1]["links"] = ["plc-1.east"]
            self.script.time += 3
            self.script.tell(GRAPH, "running", [], grants=[clear, {"release_us": 0, "hops": HOPS}], without=["plc-1"],
                             exposed={"nodes": nodes, "links": exposed})
            found = repairs.no_status_counts_on_a_failed_part(History(self.script.entries))
            self.assertEqual(len(list(found)), violations)

    def test_a_torn_graphs_repair_may_give_way_only_to_one_that_comes_first_and_within_its_two_seconds(self):
        repair = [{"release_us": 0, "hops": [*HOPS[:2], *HOPS[3:]]}]
        for wait, priority, violations in [(-0.5, 9, 0), (0.5, 9, 1), (-0.5, 1, 1)]:
            self.setUp()
            self.script.tell(GRAPH, "running", [], grants=[{"release_us": 0, "hops": HOPS}])
            self.script.fault("silence", 10)
            self.script.entries[-1]["links"] = ["plc-1.east"]
            self.script.tell(GRAPH, "running", [], grants=[{"release_us": 0, "hops": HOPS}], without=["plc-1"])
            self.script.tell(GRAPH, "running", [], grants=repair)
            self.script.time += wait
            self.script.tell(GRAPH, "displaced", [], grants=[])
            self.script.tell(GRAPH | {"id": "h", "priority": priority}, "displaced", [], grants=repair)
            found = bystanders.healthy_chains_keep_their_grants(History(self.script.entries))
            self.assertEqual(len(list(found)), violations, (wait, priority))
