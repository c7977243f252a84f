"""Open bugs of tokens and certificates."""
import harness
from known import demand, expected_failure


class OpenAccess(harness.TestCase):
    @expected_failure("K6")
    def test_a_key_stays_revoked_though_every_disk_is_lost(self):
        cluster = self.start(controllers=1, agents=1, traffic=0)
        cluster.cli("backup", self.folder / "backup")
        cluster.call("POST", "/v1/certificates/revoked", {"key_sha256": "5" * 64, "name": "agent-old"})
        cluster.down()
        restored = harness.Cluster(self.folder / "restored", harness.plant())
        self.addCleanup(restored.down)
        harness.run("up", "--dir", restored.dir, "--backup", self.folder / "backup", "--controllers", 1, "--agents", 1)
        demand(restored.get("/v1/certificates")["revoked"], "the key is valid again")
