"""Open bugs of the commands."""
import test_failed_trials as trials
from harness import wait_for
from known import demand, expected_failure


class Trials(trials.Line):
    @expected_failure("N108")
    def test_the_api_takes_an_atomic_changeover_back_whole(self):
        changes = [{"op": "put", "chain": trials.weld("bad")}, {"op": "retire", "id": "old"}]
        self.cluster.call("POST", "/v1/changeovers", {"atomic": True, "changes": changes})
        wait_for(lambda: "failed_change" in self.cluster.status("weld"), "the trial to fail")
        demand("old" in self.specs(), "the retire stands, though the put beside it was taken back")

    @expected_failure("N179")
    def test_a_broken_model_that_has_interrupted_its_chain_is_taken_back(self):
        changes = [{"op": "retire", "id": "weld"}, {"op": "put", "chain": trials.weld("bad"), "interrupt": True}]
        self.apply({"atomic": True, "changes": changes}, "--timeout", "4s", expect=None)
        demand(self.specs()["weld"]["stages"][0]["program"] == "good", "the broken model stays")
