"""The page, `history` and the metrics tell what happened, also to graphs, trials and restarted controllers."""
import json
import re
from pathlib import Path

import harness
import test_failed_trials as trials
import test_page_truth
from harness import chain, wait_for


class Trials(test_page_truth.Page, trials.Line):
    def test_a_timed_change_that_is_taken_back_is_not_just_called_switched(self):
        browser = self.open(self.cluster)
        self.cluster.cli("apply", "-f", self.write("bad.json", [trials.weld("bad"), trials.simulated("new")]),
                         "--at", "+20s" if harness.SANITIZED else "+8s")
        browser.wait_text("#changes", "1 to move: weld")
        wait_for(lambda: "failed_change" in self.cluster.status("weld"), "the trial to fail", 3 * harness.PATIENCE_S)
        browser.wait_text("#changes", "weld, newAborted at ")
        self.assertIn("the new spec gave no good result", browser.text("#changes .bad"))


class Pages(test_page_truth.Page):
    def test_a_node_named_with_dots_has_its_page(self):
        layout = json.loads(json.dumps(harness.plant()).replace('"cam-2"', '".."'))
        browser = self.open(self.start(layout, controllers=1, agents=1), "node=..")
        browser.wait_text("#detail", "Device..healthy")

    def test_a_graph_has_the_gap_of_its_worst_sink(self):
        cluster = self.start(controllers=1, agents=1)
        stage = {"name": "look", "wcet_us": 500, "out_bytes": 64, "on": ["edge-1", "edge-2"], "startup_us": 1_500_000}
        status = cluster.put({"id": "two", "deadline_us": 100_000, "sources": [{"node": "cam-1", "bytes": 600}],
                              "stages": [stage], "sinks": [{"node": "cam-2", "from": "cam-1"}, {"node": "plc-1"}]},
                             wait="running")
        browser = self.open(cluster)
        wait_for(lambda: cluster.delivery().get("two", {}).get("on_time", 0) > 150, "its counts")
        cluster.silence(harness.edge_nodes(status)[0])
        told = wait_for(lambda: re.search(r"no gap at.*|gap of [\d.]+ m?s at.*", cluster.cli("history", "two").stdout),
                        "the measured gap")
        self.assertRegex(told[0], r"gap of [\d.]+ s at plc-1")
        browser.wait_text("#failovers", " s at plc-1")


class Restarts(harness.TestCase):
    def test_a_restart_counts_no_revocation_again(self):
        def revoked():
            return float(re.search(r"^hollowmere_revoked_total (\S+)", cluster.get("/metrics").decode(), re.M)[1])
        cluster = self.start(controllers=1, agents=7)
        cluster.put(chain("a", on=["edge-1"]), wait="running")
        cluster.kill(cluster.agent("edge-1"))
        cluster.wait_state("a", "revoked")
        self.assertEqual(revoked(), 1)
        cluster.down()
        cluster.up()
        self.assertEqual(revoked(), 0)


class Package(harness.TestCase):
    def test_a_controller_and_an_agent_on_one_machine_have_their_own_credentials(self):
        packaging = Path(__file__).parents[2] / "packaging"
        folders = {found[1]: unit.stem for unit in sorted(packaging.glob("systemd/*.service"))
                   if (found := re.search(r"--credentials (\S+)", unit.read_text()))}
        self.assertEqual(list(folders.values()), ["hollowmere-agent", "hollowmere-controller"])
        for folder in folders:
            self.assertRegex((packaging / "debian/postinst").read_text(), f"install -d -o hollowmere .* {folder}\n")
