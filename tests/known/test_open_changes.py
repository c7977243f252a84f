"""Open bugs of changes."""
import time

import test_changes
from harness import wait_for
from known import demand, expected_failure
from test_changes import filling


class OldRoom(test_changes.Changes):
    @expected_failure("N554")
    def test_an_abort_brings_back_a_chain_though_the_plant_has_changed_meanwhile(self):
        number = self.reuse_a_part_of_a_lane()
        cluster = self.cluster
        layout = cluster.get("/v1/plant")
        layout.pop("version", None)
        next(node for node in layout["nodes"] if node["id"] == "edge-2")["memory_mb"] = 8000
        cluster.call("PUT", "/v1/plant", layout)
        cluster.request("PUT", "/v1/chains/thief", filling("thief", 3000, priority=0))
        cluster.cli("cancel", "--id", number)
        wait_for(lambda: not cluster.status("new")["grants"], "the changeover's room to be freed")
        time.sleep(2)
        state = cluster.status("old")["state"]
        demand(state == "running", f"it is {state}, for a put that came during the change")
