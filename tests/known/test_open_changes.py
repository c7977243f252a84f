"""Open bugs of changes."""
import time

import harness
import test_changes
from harness import chain, wait_for
from known import demand, expected_failure
from test_changes import put, retire


def filling(name, wcet_us, **fields):
    return chain(name, wcet_us=wcet_us, on=["edge-1"], deadline_us=100_000, **fields)


class OldRoom(test_changes.Changes):
    @expected_failure("N550")
    def test_an_abort_brings_back_a_chain_whose_room_the_changeover_had_reused_in_part(self):
        self.cluster = cluster = self.start(harness.plant(lanes=1), controllers=1, agents=1, traffic=0)
        for spec in filling("old", 8000, priority=9), chain("slow", on=["edge-2"]):
            cluster.put(spec, wait="running")
        slow = chain("slow", stages=[{"wcet_us": 1000, "out_bytes": 64, "on": ["edge-3"], "startup_us": 50_000_000}])
        number = self.send(retire("old"), put(filling("new", 3000)), put(slow))
        cluster.request("PUT", "/v1/chains/thief", filling("thief", 3000, priority=0))
        cluster.cli("cancel", "--id", number)
        wait_for(lambda: not cluster.status("new")["grants"], "the changeover's room to be freed")
        time.sleep(2)
        state = cluster.status("old")["state"]
        demand(state == "running", f"it is {state}, for a put that came during the change")
