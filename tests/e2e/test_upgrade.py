"""Real controllers start from what a released version left on its disks."""
import json
import shutil
from pathlib import Path

import harness
from harness import chain

FIXTURE = Path(__file__).parents[1] / "replica/fixtures/format-3-eventful"


class Upgrade(harness.TestCase):
    def test_old_directories_open_with_their_chains_and_keys(self):
        cluster = harness.Cluster(self.folder, {})
        self.addCleanup(cluster.down)
        harness.run("up", "--backup", FIXTURE / "backup", "--dir", cluster.dir)
        cluster.down()
        for controller in cluster.manifest["controllers"]:
            shutil.rmtree(controller["data_dir"])
            shutil.copytree(FIXTURE / "data", controller["data_dir"])
        harness.run("up", "--dir", cluster.dir)

        served = json.loads((FIXTURE / "ledger.json").read_text())["chains"]
        found = cluster.verify()["chains"]
        self.assertEqual([status["spec"] for status in found], [status["spec"] for status in served])
        again = cluster.request("PUT", "/v1/chains/keyed", chain("keyed"), headers={"Idempotency-Key": "fixture"})
        self.assertEqual((again.status, again.body["state"]), (200, "admitted"))
        cluster.put(chain("new"), wait="running")

        cluster.down()
        harness.run("up", "--dir", cluster.dir)
        cluster.wait_state("new", "running")
        for controller in cluster.manifest["controllers"]:
            self.assertEqual(Path(controller["log"]).read_text().count("data_converted"), 1)

    def test_every_recorded_backup_restores_its_chains(self):
        backups = sorted(FIXTURE.parent.glob("*/backup"))
        self.assertGreaterEqual(len(backups), 2)
        for backup in backups:
            with self.subTest(backup.parent.name):
                cluster = harness.Cluster(self.folder / backup.parent.name, {})
                self.addCleanup(cluster.down)
                harness.run("up", "--backup", backup, "--dir", cluster.dir)
                served = json.loads((backup.parent / "ledger.json").read_text())["chains"]
                self.assertEqual([status["spec"] for status in cluster.verify()["chains"]],
                                 [status["spec"] for status in served])
