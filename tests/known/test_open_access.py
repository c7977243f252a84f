"""Open bugs of tokens and certificates."""
import shutil

import harness
from known import demand, expected_failure
from machines import Machines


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


class OpenCertificates(Machines):
    @expected_failure("N406")
    def test_revoking_tells_which_key_a_controller_had_that_is_switched_off(self):
        harness.run("init", "--data-dir", self.data(0), "--plant", self.plant)
        self.boot(0, 1, 2)
        for index in range(3):
            self.call(index, "GET", "/v1/ledger")
        self.controllers[2].kill()
        harness.wait_for(lambda: all("controller-2" not in str(self.call(index, "GET", "/v1/certificates"))
                                     for index in (0, 1)), "the controller to be gone")
        unused = shutil.copytree(self.certs, self.folder / "not-copied")
        harness.run("certs", "--dir", unused, "--renew")
        done = harness.run("certificate", "revoke", unused / "controller-2/cert.pem", "--credentials",
                           self.certs / "client", "--endpoints", f"https://{self.hosts[0]}:7401", expect=None)
        self.assertIn("revoked", (done.stdout + done.stderr).lower())
        demand("NOT shut out" in done.stdout + done.stderr, done.stdout)
