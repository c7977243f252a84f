"""Open bugs of the commands, the page and the package."""
import json
import re
from pathlib import Path

import harness
import test_failed_trials as trials
import test_page_truth
from harness import chain, wait_for
from known import demand, expected_failure


def filling(name, node, **fields):
    return chain(name, 6000, [node], deadline_us=100_000, **fields)


class Commands(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.cluster = self.start(harness.plant(lanes=1), controllers=1, agents=1, traffic=0)

    def run_file(self, command, content, *options, **keywords):
        return self.cluster.cli(command, "-f", self.write("chains.json", content), *options, **keywords)

    @expected_failure("N117")
    def test_plan_says_what_apply_does(self):
        self.run_file("apply", filling("a", "edge-1"))
        changeover = [filling("a", "edge-2"), filling("b", "edge-1")]
        planned = self.run_file("plan", changeover, expect=None)
        self.run_file("apply", changeover)
        demand(planned.returncode == 1, "plan refuses a put that apply admits in the room that a move frees")

    @expected_failure("N120")
    def test_the_own_list_can_be_applied_after_a_spare_node_is_removed(self):
        self.run_file("apply", chain("a", on=["edge-1", "edge-3"]))
        self.cluster.cli("drain", "edge-3")
        self.cluster.cli("plant", "-f", self.write("plant.json", harness.plant(edges=2, lanes=1)), "--make-room")
        done = self.run_file("apply", self.cluster.cli_json("get"), expect=None)
        demand(done.returncode == 0, done.stderr)

    @expected_failure("N122")
    def test_a_resumed_watch_picks_by_the_labels_of_that_time(self):
        after = self.cluster.put(chain("leaves", labels={"line": "4"}), wait="running")["revision"]
        self.cluster.put(chain("leaves", labels={"line": "5"}))
        self.cluster.put(chain("new", labels={"line": "4"}))
        first = self.cluster.cli_json("watch", "-l", "line=4", "--after", after, "--count", 1)
        demand(first["id"] == "leaves", "the change that took a chain off the line is not shown")

    @expected_failure("N141")
    def test_schedule_takes_an_atomic_file_whole_or_not_at_all(self):
        changes = [{"op": "put", "chain": filling(name, "edge-1")} for name in "ab"]
        harness.run("schedule", self.cluster.plant_file, self.write("both.json", {"atomic": True, "changes": changes}),
                    "--ledger", self.folder / "ledger.json")
        demand(not json.loads((self.folder / "ledger.json").read_text())["chains"], "half of the file is held")


class Trials(trials.Line):
    @expected_failure("N108")
    def test_the_api_takes_an_atomic_changeover_back_whole(self):
        changes = [{"op": "put", "chain": trials.weld("bad")}, {"op": "retire", "id": "old"}]
        self.cluster.call("POST", "/v1/changeovers", {"atomic": True, "changes": changes})
        wait_for(lambda: "failed_change" in self.cluster.status("weld"), "the trial to fail")
        demand("old" in self.specs(), "the retire stands, though the put beside it was taken back")


class Page(test_page_truth.Page, trials.Line):
    @expected_failure("N126")
    def test_a_timed_change_that_is_taken_back_is_not_called_switched(self):
        browser = self.open(self.cluster)
        self.cluster.cli("apply", "-f", self.write("bad.json", trials.weld("bad")), "--at", "+8s")
        browser.wait_text("#changeovers", "weld")
        wait_for(lambda: "failed_change" in self.cluster.status("weld"), "the trial to fail")
        card = "return document.querySelector('#changeovers .end')?.textContent"
        said = wait_for(lambda: (text := browser.run(card)) != "It is no longer set." and text, "its end")
        demand(not re.fullmatch(r"Switched at [^.]*\.", said), said)


class Names(test_page_truth.Page):
    @expected_failure("N127")
    def test_a_node_named_with_dots_has_its_page(self):
        layout = json.loads(json.dumps(harness.plant()).replace('"cam-2"', '".."'))
        browser = self.open(self.start(layout, controllers=1, agents=1), "node=..")
        detail = "return document.getElementById('detail').textContent"
        said = wait_for(lambda: "Asking" not in (text := browser.run(detail)) and text, "the panel")
        demand("there is no call" not in said, said)


class Package(harness.TestCase):
    @expected_failure("N148")
    def test_a_controller_and_an_agent_on_one_machine_have_their_own_credentials(self):
        units = list((Path(__file__).parents[2] / "packaging/systemd").glob("*.service"))
        folders = {re.search(r"--credentials (\S+)", unit.read_text())[1] for unit in units}
        demand(len(folders) == len(units), f"both units read {folders}")
