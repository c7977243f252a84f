"""Open bugs of the life cycle: repairs, moves and timed changes."""
import time

import harness
from harness import chain, wait_for
from known import demand, expected_failure
from test_agent import ask


def cut_off(cluster, node):
    ask(cluster.agent(node), '{"op": "cut"}')


class TimedChanges(harness.TestCase):
    @expected_failure("K20")
    def test_a_revoked_chain_says_so_until_its_timed_put_begins(self):
        cluster = self.start(controllers=1, agents=6)
        cluster.put(chain("c", on=["edge-1"]), wait="running")
        cluster.cli("apply", "-f", self.write("timed.json", [chain("c", on=["edge-2"])]), "--at", "+1h")
        cluster.kill(cluster.agent("edge-1"))
        wait_for(lambda: cluster.status("c")["state"] not in ("running", "displaced"), "the revocation")
        state = cluster.status("c")["state"]
        demand(state == "revoked", f"it is {state}")

    @expected_failure("K28", by_chance=True)
    def test_one_that_is_not_ready_costs_a_healthy_path_no_cycle(self):
        cluster = self.start(controllers=1, agents=6)
        cluster.put(chain("c", on=["edge-1"]), wait="running")
        cut_off(cluster, "edge-2")
        timed = self.write("timed.json", [chain("c", on=["edge-2"])])
        if cluster.cli("apply", "-f", timed, "--at", "+3s", "--no-wait", expect=None).returncode != 0:
            return  # The agent was missed before the put came.
        time.sleep(5)
        counts = cluster.delivery()["c"]
        demand(counts["missed"]["no_grant"] + counts["missed"]["lost"] == 0, f"the chain missed {counts['missed']}")
