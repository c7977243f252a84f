"""Open bugs of the commands, the API and its guards."""
import harness
import test_failed_trials as trials
from harness import chain, wait_for
from known import demand, expected_failure


class Trials(trials.Line):
    @expected_failure("N108")
    def test_a_changeover_is_taken_back_after_a_trial_that_has_waited_for_frames(self):
        (self.cluster.folder / "cam-1").write_text("skips")
        changes = [{"op": "retire", "id": "old"}, {"op": "put", "chain": trials.weld("bad")}]
        self.cluster.call("POST", "/v1/changeovers", {"atomic": True, "changes": changes})
        thief = trials.simulated("thief", self.large_us)
        wait_for(lambda: self.cluster.request("PUT", "/v1/chains/thief", thief).status == 200, "the room")
        (self.cluster.folder / "cam-1").unlink()
        wait_for(lambda: "failed_change" in self.cluster.status("weld"), "the trial to fail")
        wait_for(lambda: "undoing" not in self.cluster.get("/v1/cluster"), "the undo's end")
        demand("old" in self.specs(), "the retired chain is not back")


class Undo(harness.TestCase):
    @expected_failure("N206")
    def test_a_chain_that_waited_to_be_readmitted_waits_again(self):
        cluster = self.start(controllers=1, agents=6, traffic=0)
        cluster.put(chain("c", on=["edge-3"], readmit=True), wait="running")
        cluster.kill(cluster.agent("edge-3"))
        cluster.wait_state("c", "revoked")
        back = self.folder / "back.json"
        cluster.cli("apply", "-f", self.write("retire.json", {"op": "retire", "id": "c"}), "--undo", back)
        cluster.cli("apply", "-f", back, expect=None)
        state = cluster.status("c")["state"]
        demand(state == "revoked", f"it is {state}")
