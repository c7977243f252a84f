"""What docs/operations.md tells an operator to do."""
from __future__ import annotations

import resource
import shutil

import harness
from harness import run, wait_for
from machines import Machines


class Operations(Machines):
    def assert_never_decides(self, index: int) -> None:
        wait_for(lambda: self.request(index, "GET", "/healthz")[0] == 200, "the controller to start")
        for _ in range(2):
            self.assertEqual(self.request(index, "GET", "/v1/ledger")[0], 503)

    def test_a_cluster_runs_with_certificates_and_logs_no_secret(self) -> None:
        self.assertEqual(self.found()["state"], "running")
        self.assertEqual(self.request(1, "GET", "/v1/ledger", token="read-token")[0], 200)
        self.assertEqual(self.request(1, "DELETE", "/v1/chains/first", token="read-token")[0], 403)
        self.assertEqual(self.agent("cameras").wait(harness.PATIENCE_S), 2)
        self.assertIn("certificate does not name", (self.folder / "cameras.log").read_text())
        self.stop()
        self.assertEqual(self.log(0)[-1]["event"], "stopped")
        logs = "".join(path.read_text() for path in self.folder.glob("*.log"))
        for name in ("secret", "token", "read-token"):
            self.assertNotIn((self.certs / "authority" / name).read_text().strip(), logs)

    def test_only_init_creates_a_cluster(self) -> None:
        self.boot(0, 1, 2)
        self.assert_never_decides(0)
        self.stop()
        self.found()
        self.stop()
        self.assertIn("already holds", run("init", "--data-dir", self.data(1), "--plant", self.plant, expect=2).stderr)

    def test_a_replaced_machine_catches_up(self) -> None:
        self.found()
        self.controllers[0].kill()
        self.controllers[0].wait()
        shutil.rmtree(self.data(0))
        self.admit("second", 1)
        self.boot(0)
        self.assertEqual(self.held(0), ["first", "second"])

    def test_each_restore_begins_above_every_earlier_revision(self) -> None:
        self.found()
        backup = self.folder / "backup"
        backup.write_bytes(self.call(1, "GET", "/v1/backup"))
        for index in (2, 1):
            highest = self.admit("after-the-backup")["revision"]
            self.stop()
            run("init", "--data-dir", self.data(index), "--backup", backup, "--replace")
            self.boot(0, 1, 2)
            self.assertEqual(self.held(0), ["first"])
            self.assertTrue(highest < self.call(0, "GET", "/v1/chains/first")["revision"] < 2 ** 53)
            self.assertEqual(self.request(0, "GET", f"/v1/events?after={highest}")[0], 410)

    def test_a_damaged_backup_changes_nothing(self) -> None:
        self.found()
        backup = self.folder / "backup"
        backup.write_bytes(self.call(1, "GET", "/v1/backup")[:-1])
        self.assertIn("cut short", run("init", "--data-dir", self.data(9), "--backup", backup, expect=2).stderr)
        self.assertFalse(self.data(9).exists())

    def test_a_cold_start_without_a_member_needs_the_override(self) -> None:
        self.found()
        self.stop()
        self.boot(1, 2)
        self.assert_never_decides(1)
        self.stop()
        self.assertIn("--accept-data-loss", run("recover", "--data-dir", self.data(1), expect=3).stderr)
        run("recover", "--data-dir", self.data(1), "--accept-data-loss")
        self.boot(1, 2)
        self.admit("second", 2)
        self.boot(0)
        self.assertEqual(self.held(0), ["first", "second"])

    def test_a_disk_that_takes_no_more_stops_its_controller_alone(self) -> None:
        self.found()
        # The limit covers its log file too, so it is set above that file's size and below the store's.
        limit = (self.folder / "2.log").stat().st_size + 2000
        resource.prlimit(self.controllers[2].pid, resource.RLIMIT_FSIZE, (limit, limit))
        for round_ in range(1000):
            self.call(0, "PUT", "/v1/chains/first", harness.chain("first", priority=round_ % 10))
            if self.controllers[2].poll() is not None:
                break
        self.assertEqual(self.controllers[2].wait(harness.PATIENCE_S), 5)
        self.assertIn("store_failed", [line["event"] for line in self.log(2)])
        self.admit("second")
        self.boot(2)
        self.assertEqual(self.held(2), ["first", "second"])

    def test_a_controller_refuses_unsafe_settings(self) -> None:
        run("certs", "--dir", self.folder / "plain", "--loopback")
        for cause, credentials, *options in (
                ("not on loopback", "plain", "--api", "0.0.0.0"),
                ("not on loopback", "plain", "--listen", "0.0.0.0"),
                ("not on loopback", "plain", "--controllers", "0.0.0.0"),
                ("an agent's certificate", "certs/agent-all"),
                ("1, 3 or 5", "plain", "--controllers", ",".join(self.hosts[:2])),
                ("--index", "plain", "--controllers", ",".join(self.hosts))):
            done = run("controller", "--data-dir", self.data(0), "--credentials", self.folder / credentials, *options,
                       expect=2)
            self.assertIn(cause, done.stderr)
        self.assertFalse(self.data(0).exists())

    def test_certs_keeps_its_authority_and_tokens_when_run_again(self) -> None:
        before = {path.name: path.read_bytes() for path in (self.certs / "client").iterdir()}
        run("certs", "--dir", self.certs, "--plant", self.plant, "--agent", "../up=cell")
        self.assertEqual(before, {path.name: path.read_bytes() for path in (self.certs / "client").iterdir()})
        self.assertEqual({path.name for path in (self.certs / "agent-edge-1").iterdir()},
                         {"ca.pem", "cert.pem", "key.pem", "secret"})
        self.assertTrue((self.certs / "agent-..%2Fup").is_dir())
        self.assertEqual([path for path in self.certs.rglob("*") if path.stat().st_mode & 0o077], [])
