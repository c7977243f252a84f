"""N1503: a data directory on which each leader of release 0.5.0 dies opens, and its chain is protected again."""
import shutil
from pathlib import Path

import harness
from record_crashing_leaders import layout

FIXTURE = Path(__file__).parent / "fixtures/crashing-leaders-0.5.0"


class CrashingLeaders(harness.TestCase):
    def test_the_cluster_serves_and_protects_the_chain_again(self):
        cluster = self.start(layout(), agents=1)
        cluster.down()
        for controller in cluster.manifest["controllers"]:
            shutil.rmtree(controller["data_dir"])
            shutil.copytree(FIXTURE, controller["data_dir"])
        harness.run("up", "--dir", cluster.dir)

        def is_protected():
            status = cluster.status("inspect")
            return status["state"] == "running" and status.get("fallbacks") and not status.get("protection_missing")

        harness.wait_for(is_protected, "the chain to be protected")
        cluster.put(harness.chain("new", source="cam-2", deadline_us=200_000), wait="running")
        cluster.verify()
        self.assertEqual([harness.alive(one["pid"]) for one in cluster.manifest["controllers"]], [True] * 3)
