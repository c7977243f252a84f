"""N1501 and N1502: what release 0.5.0 has overbooked opens by itself, and loses only the chain that does not fit."""
import json
import shutil
from pathlib import Path

import harness

FIXTURES = Path(__file__).parent / "fixtures/overbooked-0.5.0"


class AddedCable(harness.TestCase):
    fixture = FIXTURES / "added-cable"
    fault = "its carry_mbps is 50"

    def restored(self):
        cluster = harness.Cluster(self.folder, {})
        self.addCleanup(cluster.down)
        harness.run("up", "--backup", self.fixture / "backup", "--dir", cluster.dir, "--agents", 2)
        return cluster

    def stopped_on_the_recorded_data(self):
        cluster = self.restored()
        cluster.down()
        for controller in cluster.manifest["controllers"]:
            shutil.rmtree(controller["data_dir"])
            shutil.copytree(self.fixture / "data", controller["data_dir"])
        return cluster

    def assert_mended(self, cluster):
        message = cluster.wait_state("line-2", "revoked")["message"]
        self.assertIn("its stored grant overbooks the plant", message)
        self.assertIn(self.fault, message)
        self.assert_kept(cluster, "line-1")

    def assert_kept(self, cluster, *names):
        stored = {one["id"]: one for one in json.loads((self.fixture / "ledger.json").read_text())["chains"]}
        for name in names:
            self.assertEqual(cluster.wait_state(name, "running")["grants"], stored[name]["grants"])
        cluster.verify()

    def test_verify_names_the_fault(self):
        said = harness.run("verify", self.fixture / "plant.json", self.fixture / "ledger.json", expect=1)
        self.assertIn(self.fault, said.stdout)

    def test_a_backup_opens_and_is_mended(self):
        self.assert_mended(self.restored())

    def test_a_data_directory_opens_and_is_mended(self):
        cluster = self.stopped_on_the_recorded_data()
        harness.run("up", "--dir", cluster.dir)
        self.assert_mended(cluster)

    def test_a_data_directory_can_be_recovered(self):
        cluster = self.stopped_on_the_recorded_data()
        harness.run("recover", "--data-dir", cluster.controller(0)["data_dir"], "--accept-data-loss")
        harness.run("up", "--dir", cluster.dir)
        self.assert_mended(cluster)


class PutBesideAChange(AddedCable):
    """This one overbooked its switch only by the bound of that release, so it loses nothing."""
    fixture = FIXTURES / "put-beside-change"

    def assert_mended(self, cluster):
        self.assert_kept(cluster, "line-1", "line-2")

    def test_verify_names_the_fault(self):
        plant = json.loads((self.fixture / "plant.json").read_text())
        harness.run("verify", self.fixture / "plant.json", self.fixture / "ledger.json")
        switch, = (node for node in plant["nodes"] if node.get("passive"))
        switch["buffer_bytes"] = switch["port_buffer_bytes"] = 29_800
        smaller = self.folder / "smaller.json"
        smaller.write_text(json.dumps(plant))
        said = harness.run("verify", smaller, self.fixture / "ledger.json", expect=1)
        self.assertIn("its buffer_bytes is 29800", said.stdout)
