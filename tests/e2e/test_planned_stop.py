"""This release starts on what three controllers of 0.4.0 left, with logs that end at different places."""
import json
import shutil
import socket
import time
from contextlib import ExitStack
from pathlib import Path

import harness
from harness import wait_for
from record_planned_stop import Recording, simulated

FIXTURE = Path(__file__).parent / "fixtures/changes-0.4.0"
KEY = {"Idempotency-Key": "fixture"}
GREETING_BYTES = 22
SERVED = {status["id"]: status for status in json.loads((FIXTURE / "ledger.json").read_text())["chains"]}


def files_in(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def with_token(name):
    return {"Authorization": "Bearer " + (FIXTURE / f"{name}.token").read_text().strip()}


class PlannedStop(harness.TestCase):
    def stopped_with(self, *directories):
        """None stands for an empty disk."""
        self.cluster = harness.Cluster(self.folder, {})
        self.addCleanup(self.cluster.down)
        harness.run("up", "--backup", FIXTURE / "backup", "--dir", self.cluster.dir, "--agents", 1)
        self.cluster.down()
        self.data = [Path(controller["data_dir"]) for controller in self.cluster.manifest["controllers"]]
        for data, name in zip(self.data, directories):
            shutil.rmtree(data)
            shutil.copytree(FIXTURE / name, data) if name else data.mkdir()

    def start_and_check(self):
        cluster = self.cluster
        harness.run("up", "--dir", cluster.dir)
        cluster.put(simulated("new"), wait="running")
        self.assertLessEqual(SERVED.keys() - {"pruned", "added"}, {one["id"] for one in cluster.verify()["chains"]})
        self.assertEqual(cluster.wait_state("plain", "running")["spec"], SERVED["plain"]["spec"])
        self.assertEqual(cluster.status("retired")["state"], "retired")
        cluster.wait_ready()
        for index in range(3):
            again = cluster.request("PUT", "/v1/chains/keyed", simulated("keyed"), index, KEY)
            self.assertEqual((again.status, again.body["state"]), (200, "admitted"))
            for token, status in (("kept", 200), ("revoked", 401)):
                self.assertEqual(cluster.request("GET", "/v1/ledger", None, index, with_token(token)).status, status)

        def ledgers_of_one_revision():
            ledgers = [cluster.request("GET", "/v1/ledger", controller=index).body for index in range(3)]
            return len({ledger.get("revision") for ledger in ledgers}) == 1 and ledgers

        first, *others = wait_for(ledgers_of_one_revision, "the ledger to be at rest")
        self.assertEqual(others, [first, first])
        counts = cluster.delivery()
        for row in json.loads((FIXTURE / "delivery.json").read_text())["chains"]:
            self.assertGreaterEqual(counts[row["id"]]["on_time"], row["on_time"], row["id"])
        self.assertGreater(counts["steady"]["on_time"], 0)

    def test_nothing_confirmed_is_lost_and_the_old_files_are_kept(self):
        names = ("behind", "confirmed", "ahead")
        self.stopped_with(*names)
        self.start_and_check()
        for data, name in zip(self.data, names):
            self.assertEqual(files_in(data / "before-upgrade-1"), files_in(FIXTURE / name))

    def test_the_open_changes_end_by_what_their_programs_do(self):
        self.stopped_with("behind", "confirmed", "ahead")
        harness.run("up", "--dir", self.cluster.dir)
        (self.folder / "edge-2").write_text("fails")
        Recording(self.cluster, self.enterContext(ExitStack())).start_programs(
            ("stage", "edge-1", "good"), ("stage", "edge-1", "better"), ("stage", "edge-2", "bad"),
            *[(*end, name) for end in (("source", "cam-1"), ("sink", "plc-1")) for name in ("steady", "in-changeover")])
        self.cluster.wait_state("pruned", "running")
        self.assertEqual(self.cluster.status("added")["state"], "retired")
        for name in ("steady", "in-changeover"):
            self.assertEqual(self.cluster.wait_state(name, "running")["spec"]["stages"][0]["program"], "good")

    def test_one_whole_log_is_enough_beside_an_empty_and_an_old_disk(self):
        self.stopped_with(None, "behind", "confirmed")
        self.start_and_check()

    def test_a_member_comes_back_with_its_old_disk_after_the_others_have_converted(self):
        self.stopped_with("confirmed", "confirmed", "behind")
        self.start_and_check()
        self.cluster.kill(self.cluster.controller(2))
        shutil.rmtree(self.data[2])
        shutil.copytree(FIXTURE / "ahead", self.data[2])
        self.start_and_check()
        self.assertEqual(self.cluster.request("GET", "/v1/chains/unconfirmed", controller=2).status, 404)

    def test_controllers_that_are_killed_again_and_again_while_they_convert_lose_nothing(self):
        self.stopped_with("behind", "confirmed", "ahead")
        for life_ms in range(10, 500, 35):
            for index in range(3):
                self.cluster.restart(self.cluster.controller(index))
            time.sleep(life_ms / 1000)
            for index in range(3):
                self.cluster.kill(self.cluster.controller(index))
        self.start_and_check()

    def test_a_process_of_the_last_release_is_told_the_wire_format_and_turned_away(self):
        argv = self.start(controllers=1, agents=1).agent("cell")["argv"]
        host, port = argv[argv.index("--controllers") + 1].rsplit(":", 1)
        with socket.create_connection((host, int(port)), harness.PATIENCE_S) as connection:
            connection.sendall(b"HMR\4".ljust(GREETING_BYTES, b"\0"))
            answer = connection.makefile("rb").read()
        self.assertEqual((answer[:4], len(answer)), (b"HMR\5", GREETING_BYTES))
