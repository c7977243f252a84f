"""What release 0.6.0 left of a full plant on passive switches opens whole, and its chains run on with their grants."""
import json
import shutil
from contextlib import ExitStack
from pathlib import Path

import harness
from harness import wait_for
from record_owned_plant import KEY, REAL, keyed, plant, restart_agent_with, start_programs

FIXTURE = Path(__file__).parent / "fixtures/passive-0.6.0"
SERVED = {status["id"]: status for status in json.loads((FIXTURE / "ledger.json").read_text())["chains"]}
AT_REST = SERVED.keys() - {"on-trial", "timed", "waiting"}


def as_shown(spec):
    """A stored attached chain does not gain `readmit`, and says so now that this is not the default."""
    return {"readmit": False, **spec} if spec.get("attached") else spec


def bookings(status):
    return [(one["release_us"], one["hops"]) for one in status["grants"] + status.get("fallbacks", [])]


class StoredPassivePlant(harness.TestCase):
    def start_on_the_recorded_files(self):
        cluster = self.start(plant(), agents=1)
        cluster.down()
        for controller in cluster.manifest["controllers"]:
            shutil.rmtree(controller["data_dir"])
            shutil.copytree(FIXTURE / "data", controller["data_dir"])
        restart_agent_with(cluster, shutil.copytree(FIXTURE / "agent", self.folder / "agent"))
        return cluster

    def assert_runs_on(self, cluster, names):
        before = cluster.delivery()
        wait_for(lambda: (now := cluster.delivery()) and all(
            name in now and now[name]["on_time"] > before.get(name, {}).get("on_time", 0) + 3 for name in names),
            "results of each chain")
        found = {status["id"]: status for status in cluster.verify()["chains"]}
        self.assertEqual(found.keys(), SERVED.keys())
        for name in names:
            self.assertEqual((found[name]["state"], found[name]["spec"]),
                             ("running", as_shown(SERVED[name]["spec"])), name)
            self.assertEqual(bookings(found[name]), bookings(SERVED[name]), name)
        self.assertGreater(cluster.get("/v1/cluster")["feature_version"], 5)

    def test_chains_changes_keys_and_a_state_go_on(self):
        cluster = self.start_on_the_recorded_files()
        heard = start_programs(cluster, self.enterContext(ExitStack()))
        self.assert_runs_on(cluster, AT_REST)
        count, began_anew = wait_for(heard, "a count")[0]
        self.assertGreater(count, int((FIXTURE / "last-count").read_text()))
        self.assertFalse(began_anew)
        again = cluster.request("PUT", "/v1/chains/keyed", keyed(), headers=KEY)
        self.assertEqual((again.status, again.body["state"]), (200, "admitted"))

        self.assertEqual(cluster.wait_state("on-trial", "running")["spec"]["stages"][0]["program"], "good")
        self.assertEqual(cluster.status("waiting")["change_id"], SERVED["waiting"]["change_id"])
        timed = cluster.status("timed")  # its time may have come by today's date
        self.assertEqual(timed.get("next", timed)["spec"], as_shown(SERVED["timed"]["next"]["spec"]))
        for controller in cluster.manifest["controllers"]:
            kept = Path(controller["data_dir"], "before-upgrade-1/snapshot")
            self.assertEqual(kept.read_bytes(), (FIXTURE / "data/snapshot").read_bytes())

    def test_its_backup_is_restored(self):
        cluster = harness.Cluster(self.folder, {})
        self.addCleanup(cluster.down)
        harness.run("up", "--backup", FIXTURE / "backup", "--dir", cluster.dir, "--agents", 1)
        self.assert_runs_on(cluster, AT_REST - {"counter", *REAL})

    def test_its_saved_answers_are_verified(self):
        harness.run("verify", FIXTURE / "plant.json", FIXTURE / "ledger.json")
