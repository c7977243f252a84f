"""The live page tells what became of each change, and of each graph that lost an end."""
import re

import harness
import test_changes
import test_page_truth
from harness import chain, edge_nodes, wait_for
from test_changes import line, put
from test_timed import in_seconds

SOON = 15 if harness.SANITIZED else 5


def fork(name, **stage):
    return {"id": name, "deadline_us": 60_000, "sources": [{"node": "cam-1", "bytes": 200}],
            "stages": [{"name": "detect", "wcet_us": 1500, "out_bytes": 512, **stage}],
            "sinks": [{"node": "plc-1"}, {"node": "cam-2", "from": "cam-1"}]}


class Changes(test_page_truth.Page, test_changes.Changes):
    def test_two_changes_for_one_time_have_an_entry_each_that_outlasts_a_reload(self):
        self.cluster = self.start(traffic=0, controllers=1)
        browser = self.open(self.cluster)
        self.apply(chain("later"), "--at", "+1h", "-m", "wider coil")
        browser.wait_text("#changes", "set by admin: wider coil1 to add: laterAll are ready")
        at = in_seconds(SOON)
        cancelled, made = (self.send(put(chain(name)), at=at) for name in ("never", "soon"))
        self.cluster.cli("cancel", "--id", cancelled)
        self.await_change(made, "committed")
        browser.run("location.reload()")
        browser.wait_text(f"#changes [data-key='{made}']", "soonCommitted at ")
        self.assertRegex(browser.text(f"#changes [data-key='{cancelled}']"), "neverAborted at .*: it was cancelled")
        self.assertEqual(browser.errors(), [])


class Trials(test_page_truth.Page, test_changes.TwoLines):
    def test_a_trial_says_what_it_waits_for_and_its_failure_stays_on_the_overview(self):
        browser = self.open(self.cluster)
        self.stop_line_two()
        entry = f"#changes [data-key='{self.send(put(line('two', 'bad', 'cam-2')))}']"
        browser.wait_text(f"{entry} .badge", "trial")
        browser.wait_text(entry, "two waits for bad")
        self.mood("cam-2", "")
        browser.wait_text(f"{entry} .badge", "aborted")
        self.assertIn("the new spec gave no good result: bad", browser.text(f"{entry} .bad"))

    def test_n1815_an_operators_commit_and_cancel_say_who_and_why(self):
        browser = self.open(self.cluster)
        self.stop_line_two()
        for command, program, words in ((["cancel", "--id"], "bad", "Cancelled by"),
                                        (["commit"], "bad", "Committed by hand, by")):
            change = self.send(put(line("two", program, "cam-2")))
            self.await_change(change, "trial")
            self.cluster.cli(*command, change, "-m", "the line is off")
            browser.wait_text(f"#changes [data-key='{change}']", f"{words} admin: the line is off")
        self.assertIn("committed by hand", self.cluster.cli("changes").stdout)


class Graphs(test_page_truth.Page):
    def test_a_graph_is_not_running_again_until_its_sink_is_back(self):
        cluster = self.start(harness.plant(edges=2), traffic=0, controllers=1, agents=1)
        cluster.cli("cordon", "edge-2")
        for spec in (fork("free"), fork("slow", startup_us=3_000_000), fork("pinned", on=["edge-1"])):
            cluster.put(spec, wait="running")
        cluster.cli("uncordon", "edge-2")
        browser = self.open(cluster)
        cluster.silence("edge-1")
        browser.wait_text("#failovers", "2 running again1 without some ends")
        browser.click("#failovers .note a[href*=failover]")
        wait_for(lambda: re.fullmatch(r"slow\|edge-1\|edge-2\|≈ [\d.]+ s or more", self.row("slow")), "its row")
        self.assertRegex(self.row("free"), r"^free\|edge-1\|edge-2\|≈ ")
        self.assertRegex(self.row("pinned"), r"^pinned\|edge-1\|without plc-1\|≈ [\d.]+ s so far$")
        self.assertIn("runs on without plc-1", cluster.cli("history", "pinned").stdout)

        cluster.put({**fork("pinned", on=["edge-1"]), "labels": {"mail": "a+b@c#d"}})
        (failover,) = cluster.get("/v1/activity")["failovers"]
        self.assertTrue(next(one["still_out"] for one in failover["longest"] if one["id"] == "pinned"), "N1815")
        self.assertIn("longest gap of the others", browser.text("#failovers"))

        browser.resize(400, 800)
        self.assertEqual(browser.run("return detail.scrollWidth - detail.clientWidth"), 0)
        self.assertTrue(browser.run("return problems.offsetTop < plant.offsetTop"))

    def test_the_gap_of_a_chain_that_was_set_for_later_counts_from_then(self):
        cluster = self.start(harness.plant(edges=2), traffic=0, controllers=1)
        spec = chain("late", on=["edge-1"])
        cluster.cli("apply", "-f", self.write("late.json", spec), "--at", in_seconds(SOON))
        status = cluster.status("late")
        cluster.kill(cluster.agent(*edge_nodes(status)))

        def revocation():
            activity = cluster.get("/v1/activity")
            rows = [row for one in activity["failovers"] for row in one["longest"] if row["state"] == "revoked"]
            return rows and activity["plant_us"] - rows[0]["out_us"]
        self.assertEqual(wait_for(revocation, "its revocation"), status["next"]["at_us"])
