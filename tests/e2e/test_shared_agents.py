"""What the commands say of nodes that stop with another node's agent."""
import harness
from harness import chain, wait_for


class SharedAgents(harness.TestCase):
    def test_what_if_and_drain_name_what_else_stops_with_the_agent(self):
        cluster = self.start(controllers=1, agents=1, traffic=0)
        cluster.put(chain("line", protection="edge", deadline_us=200_000), wait="running")
        self.assertCountEqual(cluster.cli_json("what-if", "--zone", "hall", expect=1).get("same_agent", []),
                              ["cell", "sw-1", "sw-2"])
        self.assertIn("Each part failed alone", cluster.cli("what-if", "--all").stdout)
        for command in (["what-if"], ["drain", "--dry-run"], ["drain"]):
            self.assertRegex(cluster.cli(*command, "edge-1").stdout,
                             r"The same agent serves .*cell.*\nThat would cost 1 chain: line")
        self.assertNotIn("same agent", cluster.cli("what-if", "edge-2:sw-1").stdout)

    def test_history_blames_the_switch_and_not_the_server_behind_it(self):
        links = [link for link in harness.plant(edges=1)["links"] if link["id"] != "edge-1:sw-2"]
        cluster = self.start(harness.plant(edges=1, links=links), controllers=1, agents=4, traffic=0)
        self.assertNotIn("same agent", cluster.cli("what-if", "edge-1").stdout)
        # Which of the two is reported first is a matter of chance.
        for name in "abcd":
            cluster.put(chain(name), wait="running")
            cluster.kill(cluster.agent("sw-1"))
            cluster.wait_state(name, "revoked")
            wait_for(lambda: {"sw-1", "edge-1"} <= {part.get("node") for part in cluster.get("/v1/cluster")["parts"]
                                                    if part["condition"] == "failed"}, "both verdicts")
            self.assertRegex(cluster.cli("history", name).stdout, "lost node sw-1; revoked")
            cluster.restart(cluster.agent("sw-1"))
            wait_for(lambda: not cluster.get("/v1/cluster")["parts"], "a healthy plant")
