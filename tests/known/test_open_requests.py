"""Open bugs of the API and its guards."""
import harness
from harness import chain, edge_nodes
from known import demand, expected_failure

KEY = {"Idempotency-Key": "k"}


class Keys(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.cluster = self.start(controllers=1, agents=1, traffic=0)

    @expected_failure("N99")
    def test_a_key_is_looked_up_before_its_body_is_held_against_the_plant(self):
        spec = chain("a", on=["edge-1", "edge-3"])
        self.cluster.cli("cordon", "edge-3")
        self.assertEqual(self.cluster.request("PUT", "/v1/chains/a", spec, 0, KEY).status, 200)
        self.cluster.call("PUT", "/v1/plant", harness.plant(edges=2))
        again = self.cluster.request("PUT", "/v1/chains/a", spec, 0, KEY)
        demand(again.status == 200, again.body)

    @expected_failure("N99")
    def test_a_retry_that_waits_is_told_that_its_spec_ran(self):
        def put():
            return self.cluster.request("PUT", "/v1/chains/a?wait=running", chain("a"), 0, KEY).body["state"]
        self.assertEqual(put(), "running")
        self.cluster.put(chain("a", priority=7))
        demand(put() == "running", "the retry says admitted")


class Metrics(harness.TestCase):
    @expected_failure("N152")
    def test_a_restart_counts_no_revocation_again(self):
        cluster = self.start(controllers=1, agents=7)
        [node] = edge_nodes(cluster.put(chain("a", on=["edge-1"]), wait="running"))
        cluster.kill(cluster.agent(node))
        cluster.wait_state("a", "revoked")
        cluster.down()
        cluster.up()
        lines = cluster.get("/metrics").decode().splitlines()
        [count] = [line.split()[1] for line in lines if line.startswith("hollowmere_revoked_total")]
        demand(float(count) == 0, f"a process that has revoked nothing counts {count}")
