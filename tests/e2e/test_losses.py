"""What is left when an agent goes away: its sinks' counts, and its nodes' places in the plant."""
import os
import shutil
import signal
import time
from pathlib import Path

import harness


class DeadSink(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.cluster = self.start()
        self.cluster.put(harness.chain("c"), wait="running")
        self.before = harness.wait_for(lambda: (row := self.cluster.delivery().get("c")) and row["on_time"] and row)
        self.agent = self.cluster.agent("cell")

    def row_at(self, controller):
        reply = self.cluster.request("GET", "/v1/delivery", controller=controller)
        return next((row for row in reply.body.get("chains", []) if row["id"] == "c"), None)

    def assert_outage_counted(self):
        """No chain is revoked sooner than half a second, or 50 cycles, after its path fell silent."""
        for controller in range(3):
            # An agent counts as gone after 1 s, which can be just after the revocation.
            row = harness.wait_for(lambda: (row := self.row_at(controller)) and row["longest_gap_cycles"] > 50 and row,
                                   "the outage in the chain's counts")
            self.assertGreaterEqual(row["on_time"], self.before["on_time"])

    def test_counts_outlive_the_agent_and_a_controller(self):
        self.cluster.kill(self.agent)
        self.cluster.wait_state("c", "revoked")
        self.assert_outage_counted()
        self.cluster.restart(self.agent)
        self.cluster.wait_ready()
        controller = self.cluster.controller(1)
        self.cluster.kill(controller)
        self.cluster.restart(controller)
        self.cluster.wait_ready()
        self.assert_outage_counted()

    def test_counts_outlive_the_agent_and_then_all_controllers(self):
        verdict_at = time.time() + 0.9
        self.cluster.kill(self.agent)
        self.cluster.wait_state("c", "revoked")
        self.assert_outage_counted()
        controllers = self.cluster.manifest["controllers"]
        for notes in (Path(controller["data_dir"], "notes") for controller in controllers):
            harness.wait_for(lambda: notes.exists() and notes.stat().st_mtime > verdict_at, "a note of the death")
        for controller in controllers:
            self.cluster.kill(controller)
        for controller in controllers:
            self.cluster.restart(controller)
        self.cluster.restart(self.agent)
        self.cluster.wait_ready()
        self.assert_outage_counted()

    def test_counts_go_on_after_down_and_up(self):
        before = harness.wait_for(lambda: (row := self.row_at(0))["on_time"] > 200 and row)
        self.cluster.down()
        self.cluster.up()
        self.assertGreaterEqual(self.row_at(0)["on_time"], before["on_time"])
        harness.wait_for(lambda: self.row_at(0)["on_time"] > before["on_time"] + 100, "more cycles")

    def test_no_count_falls_at_a_controller_with_an_old_disk(self):
        controller = self.cluster.controller(1)
        data, old = Path(controller["data_dir"]), self.folder / "old"
        self.cluster.kill(controller)
        shutil.copytree(data, old)
        self.cluster.restart(controller)
        for _ in range(2):
            before = self.row_at(0)["on_time"]
            harness.wait_for(lambda: self.row_at(0)["on_time"] > before + 50, "more cycles")
            self.cluster.kill(self.cluster.agent("cell"))
            self.cluster.restart(self.agent)
            self.cluster.wait_ready()
        seen = self.row_at(0)
        self.cluster.kill(self.cluster.controller(1))
        shutil.rmtree(data)
        old.rename(data)
        self.cluster.restart(controller)
        self.cluster.wait_ready()
        for index in (1, 0, 1, 2, 1):
            row = harness.wait_for(lambda: self.row_at(index))
            self.assertGreaterEqual(row["on_time"], seen["on_time"])
            self.assertGreaterEqual(row["cycles"], seen["cycles"])
            seen = row

    def test_a_cluster_from_a_backup_starts_with_no_lost_cycle(self):
        backup = self.folder / "backup"
        backup.write_bytes(self.cluster.get("/v1/backup"))
        restored = harness.Cluster(self.folder / "restored", harness.plant(), metered=True)
        self.addCleanup(restored.down)
        self.enterContext(restored.stalls)
        harness.run("up", "--backup", backup, "--dir", restored.dir)
        row = harness.wait_for(lambda: (row := restored.delivery().get("c")) and row["cycles"] > 150 and row)
        self.assert_none_lost(restored, row)

    def test_a_paused_agent_counts_what_was_due_until_the_revocation(self):
        os.kill(self.agent["pid"], signal.SIGSTOP)
        try:
            self.cluster.wait_state("c", "revoked")
            self.assert_outage_counted()
        finally:
            os.kill(self.agent["pid"], signal.SIGCONT)
        self.cluster.wait_ready()
        harness.wait_for(lambda: self.cluster.delivery()["c"]["longest_gap_cycles"] > 50, "the agent's own count")


class RemovedNode(harness.TestCase):
    def test_a_chain_that_allows_it_verifies_and_can_use_it_once_it_is_back(self):
        cluster = self.start(harness.plant(edges=2))
        cluster.call("POST", "/v1/maintenance", {"action": "cordon", "nodes": ["edge-2"]})
        cluster.put(harness.chain("c", on=["edge-1", "edge-2"]), wait="running")
        cluster.call("PUT", "/v1/plant", harness.plant(edges=1))
        cluster.verify()
        cluster.call("PUT", "/v1/plant", harness.plant(edges=2))
        cluster.wait_ready()
        cluster.call("POST", "/v1/maintenance", {"action": "drain", "nodes": ["edge-1"]})
        harness.wait_for(lambda: harness.edge_nodes(cluster.status("c")) == ["edge-2"], "the chain to move")

    def test_its_agent_still_restarts_for_its_other_nodes(self):
        cluster = self.start(agents=1)
        agent = cluster.agent("edge-3")
        cluster.call("PUT", "/v1/plant", harness.plant(edges=2))
        cluster.kill(agent)
        cluster.restart(agent)
        cluster.wait_ready()
        self.assertEqual(cluster.put(harness.chain("c"), wait="running")["state"], "running")
