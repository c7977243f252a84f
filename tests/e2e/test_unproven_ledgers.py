"""What release 0.3.0 admitted without a proof, or without room, is mended when the cluster has been upgraded."""
import json
import shutil
from pathlib import Path

import harness

FIXTURE = Path(__file__).parent / "fixtures/unproven-0.3.0"


class UnprovenLedgers(harness.TestCase):
    def restored(self):
        cluster = harness.Cluster(self.folder, {})
        self.addCleanup(cluster.down)
        harness.run("up", "--backup", FIXTURE / "backup", "--dir", cluster.dir, "--agents", 2)
        return cluster

    def assert_mended(self, cluster):
        stored = {one["id"]: one for one in json.loads((FIXTURE / "ledger.json").read_text())["chains"]}

        def mended():
            now = {one["id"]: one for one in cluster.get("/v1/ledger")["chains"]}
            old = {grant["id"] for name in ("odd", "second", "late", "headers") for grant in stored[name]["grants"]}
            return (not old & {grant["id"] for one in now.values() for grant in one["grants"]}
                    and all(one["state"] != "displaced" for one in now.values())
                    and now["odd"]["state"] == "running" and len(set(harness.edge_nodes(now["twins"]))) == 2
                    and len(now["twins"]["grants"]) == 2 and not now["twins"].get("standby_missing") and now)

        now = harness.wait_for(mended, "the ledger to be mended")
        cluster.verify()
        self.assertEqual({name: one["state"] for name, one in now.items()},
                         {"first": "running", "odd": "running", "twins": "running", "headers": "admitted",
                          "second": "revoked", "late": "revoked"})
        self.assertEqual(now["first"]["grants"][0]["id"], stored["first"]["grants"][0]["id"])
        self.assertIn("overbooks its path", now["second"]["message"])
        self.assertIn("it may miss 1 of its cycles", now["late"]["message"])

    def test_verify_names_each_fault(self):
        said = harness.run("verify", FIXTURE / "plant.json", FIXTURE / "ledger.json", expect=1)
        for fault in ("is overbooked", "late: it may miss", "headers: its links have no room", "twins: has no standby"):
            self.assertIn(fault, said.stdout + said.stderr)

    def test_a_backup_opens_and_is_mended(self):
        self.assert_mended(self.restored())

    def test_a_data_directory_opens_and_is_mended(self):
        cluster = self.restored()
        cluster.down()
        for controller in cluster.manifest["controllers"]:
            shutil.rmtree(controller["data_dir"])
            shutil.copytree(FIXTURE / "data", controller["data_dir"])
        harness.run("up", "--dir", cluster.dir)
        self.assert_mended(cluster)
