"""A restore or an override begins a new history, while agents, clients and controllers hold things of the old one."""
from __future__ import annotations

import hashlib
import json
import shutil
import time
from pathlib import Path

import harness
from harness import chain, run, wait_for
from test_agent import ask


class UnreachableNodes(harness.TestCase):
    def test_a_chain_leaves_one_that_has_dropped_its_grant_since_the_backup(self) -> None:
        cluster = self.start(controllers=1, agents=6)
        [node] = harness.edge_nodes(cluster.put(chain("a", deadline_us=200_000, readmit=True), wait="running"))
        cluster.cli("backup", self.folder / "backup")
        cluster.cli("drain", node)
        wait_for(lambda: len(cluster.status("a")["grants"]) == 1, "the old grant to drain")
        cluster.delivery()  # every agent answers this, and so has heard of that
        self.assertEqual(ask(cluster.agent(node), json.dumps({"op": "cut"})), "ok")
        cluster.kill(cluster.controller(0))
        run("init", "--data-dir", cluster.controller(0)["data_dir"], "--replace", "--backup", self.folder / "backup")
        cluster.restart(cluster.controller(0))
        wait_for(lambda: cluster.get(f"/v1/nodes/{node}")["condition"] != "healthy", "a verdict")

        def missed() -> int:
            counts = cluster.delivery()["a"]
            return counts["cycles"] - counts["on_time"]

        def has_left() -> bool:
            status = cluster.status("a")
            return status["state"] == "running" and node not in harness.edge_nodes(status)
        before = missed()
        wait_for(lambda: has_left() or not harness.SANITIZED and missed() > before + 200, "a move, or two seconds")
        self.assertTrue(has_left())

    def test_a_protected_chain_that_cannot_leave_one_names_it_and_is_not_running(self) -> None:
        cluster = self.start(harness.plant(edges=2), controllers=1, agents=5)
        [node] = harness.edge_nodes(cluster.put(chain("a", deadline_us=200_000, protection="edge"), wait="running"))
        cluster.cli("backup", self.folder / "backup")
        cluster.call("DELETE", "/v1/chains/a")
        wait_for(lambda: not cluster.status("a")["grants"], "the grant to drain")
        cluster.delivery()  # every agent answers this, and so has heard of that
        self.assertEqual(ask(cluster.agent(node), json.dumps({"op": "cut"})), "ok")
        cluster.kill(cluster.controller(0))
        run("init", "--data-dir", cluster.controller(0)["data_dir"], "--replace", "--backup", self.folder / "backup")
        cluster.restart(cluster.controller(0))
        wait_for(lambda: cluster.get(f"/v1/nodes/{node}")["condition"] != "healthy", "a verdict")
        status = cluster.status("a")
        self.assertEqual((status["state"], status.get("unconfirmed")), ("admitted", [node]))
        self.assertEqual(ask(cluster.agent(node), json.dumps({"op": "restore"})), "ok")
        cluster.wait_state("a", "running")


class NewEpochs(harness.TestCase):
    def setUp(self) -> None:
        super().setUp()
        self.cluster = self.start()

    def back_up(self, name: str = "backup") -> Path:
        self.cluster.cli("backup", self.folder / name)
        return self.folder / name

    def test_counts_do_not_fall(self) -> None:
        cluster = self.cluster
        cluster.put(chain("weld"), wait="running")
        backup = self.back_up()
        wait_for(lambda: cluster.delivery().get("weld", {}).get("cycles", 0) > 20, "some cycles")
        cluster.call("DELETE", "/v1/chains/weld")
        wait_for(lambda: not cluster.status("weld")["grants"], "its last cycle")
        for index, (command, *options) in enumerate((["recover", "--accept-data-loss"],
                                                     ["init", "--replace", "--backup", backup])):
            before = cluster.delivery()["weld"]["cycles"]
            cluster.down()
            run(command, "--data-dir", cluster.controller(index)["data_dir"], *options)
            run("up", "--dir", cluster.dir)
            self.assertGreaterEqual(cluster.delivery()["weld"]["cycles"], before)

    def restore(self, backup: Path, index: int) -> None:
        """The agents run on."""
        for process in self.cluster.manifest["controllers"]:
            if harness.alive(process["pid"]):
                self.cluster.kill(process)
        run("init", "--data-dir", self.cluster.controller(index)["data_dir"], "--replace", "--backup", backup)
        for process in self.cluster.manifest["controllers"]:
            self.cluster.restart(process)

    def test_an_old_version_of_the_plant_never_matches_again(self) -> None:
        cluster, backup = self.cluster, self.back_up()
        old = cluster.call("PUT", "/v1/plant", harness.plant(lanes=3))["version"]
        self.restore(backup, 0)
        cluster.call("PUT", "/v1/plant", harness.plant(lanes=4))
        self.assertEqual(cluster.request("PUT", "/v1/plant", harness.plant(), 0, {"If-Match": str(old)}).status, 412)

    def test_a_new_sink_has_no_counts_of_one_that_the_backup_lacked(self) -> None:
        cluster, backup = self.cluster, self.back_up()

        def cycles_of_added_sink(name: str, least: int) -> int:
            layout = harness.plant()
            layout["nodes"].append({"id": name, "kind": "device"})
            layout["links"].append({"id": f"{name}:cell", "a": name, "b": "cell", "mbps": 1000})
            cluster.call("PUT", "/v1/plant", layout)
            spec = chain("g", sinks=[{"node": "plc-1"}, {"node": name}], readmit=True)
            del spec["sink"]
            wait_for(lambda: cluster.request("PUT", "/v1/chains/g", spec).status == 200, "the sink's cable")

            def cycles() -> int:
                sinks = cluster.delivery().get("g", {}).get("sinks", [])
                return sinks[1]["cycles"] if len(sinks) == 2 and sinks[1]["cycles"] >= least else 0
            return wait_for(cycles, "its cycles")

        cycles_of_added_sink("hmi", 200)
        self.restore(backup, 0)
        cluster.wait_ready()
        began = time.monotonic()
        self.assertLessEqual(cycles_of_added_sink("marker", 10), (time.monotonic() - began) * 100)

    def test_revocations_outlive_any_number_of_restores(self) -> None:
        cluster, early = self.cluster, self.back_up("early")
        for name, digit in (("kept", "1"), ("stolen", "2"), ("renewed", "3")):
            cluster.call("PUT", f"/v1/tokens/{name}", {"role": "write", "sha256": digit * 64})
        late = self.back_up("late")
        for name in ("stolen", "renewed"):
            cluster.call("DELETE", f"/v1/tokens/{name}")
        cluster.call("PUT", "/v1/tokens/renewed", {"role": "write", "sha256": "4" * 64})
        cluster.call("POST", "/v1/certificates/revoked", {"key_sha256": "5" * 64, "name": "agent-old"})
        directory = Path(cluster.controller(0)["data_dir"])
        wait_for(lambda: any(b"agent-old" in log.read_bytes() for log in directory.glob("log-*")), "its disk")
        for backup, tokens in ((late, ["kept"]), (early, []), (late, ["kept"])):
            self.restore(backup, 0)
            self.assertEqual([token["name"] for token in cluster.get("/v1/tokens")["tokens"]], tokens)
            self.assertEqual([key["key_sha256"] for key in cluster.get("/v1/certificates")["revoked"]], ["5" * 64])

    def create_tokens(self, *names: str) -> None:
        for name in names:
            digest = hashlib.sha256(f"hm_{name}".encode()).hexdigest()
            self.cluster.call("PUT", f"/v1/tokens/{name}", {"role": "read", "sha256": digest})

    def read_as(self, name: str, index: int = 0) -> int:
        """0 if that controller does not listen yet."""
        try:
            return self.cluster.request("GET", "/v1/ledger", None, index, {"Authorization": f"Bearer hm_{name}"}).status
        except ConnectionRefusedError:
            return 0

    def test_k6_a_restore_on_a_member_that_was_down_revives_nothing(self) -> None:
        cluster = self.cluster
        self.create_tokens("kept", "stolen")
        backup = self.back_up()
        cluster.kill(cluster.controller(2))
        wait_for(lambda: cluster.request("DELETE", "/v1/tokens/stolen").status in (200, 404), "the revocation")
        cluster.call("POST", "/v1/certificates/revoked", {"key_sha256": "5" * 64, "name": "agent-old"})
        self.restore(backup, 2)
        answers = set()

        def is_settled() -> bool:
            answers.update(self.read_as("stolen", index) for index in range(3))
            return self.read_as("kept") == 200
        wait_for(is_settled, "the controllers to confirm the other token")
        self.assertNotIn(200, answers)
        self.assertEqual(self.read_as("stolen"), 401)
        self.assertEqual([key["key_sha256"] for key in cluster.get("/v1/certificates")["revoked"]], ["5" * 64])

    def test_k6_after_a_restore_on_empty_disks_a_token_waits_for_an_admin(self) -> None:
        cluster = self.cluster
        self.create_tokens("kept", "stolen")
        backup = self.back_up()
        cluster.call("DELETE", "/v1/tokens/stolen")
        for process in cluster.manifest["controllers"]:
            cluster.kill(process)
            shutil.rmtree(process["data_dir"])
        self.restore(backup, 0)
        cluster.wait_ready()
        self.assertEqual(wait_for(lambda: self.read_as("stolen"), "an answer"), 503)
        cluster.cli("token", "confirm", "kept")
        wait_for(lambda: self.read_as("kept") == 200, "the confirmed token")
        self.assertEqual(self.read_as("stolen"), 503)
        self.assertIn(("suspended", ["stolen"]),
                      [(one["kind"], one["names"]) for one in cluster.get("/v1/cluster")["attention"]])

    def test_n1771_the_ledgers_from_before_an_earlier_restore_vouch_for_no_token(self) -> None:
        cluster = self.cluster
        self.create_tokens("stolen")
        backup = self.back_up()
        self.restore(backup, 0)
        cluster.wait_ready()
        cluster.call("DELETE", "/v1/tokens/stolen")
        for process in cluster.manifest["controllers"]:
            cluster.kill(process)
            for file in filter(Path.is_file, Path(process["data_dir"]).iterdir()):
                file.unlink()
        self.restore(backup, 0)
        cluster.wait_ready()
        time.sleep(2)  # the controllers confirm a token in a few tenths of a second
        self.assertEqual(wait_for(lambda: self.read_as("stolen"), "an answer"), 503)

    def test_keys_of_large_statuses_are_backed_up_and_sent_in_little_space(self) -> None:
        cluster = self.cluster
        times = {hashlib.sha256(bytes([n])).hexdigest() * 3: 100 for n in range(64)}
        specs = [chain(name, stages=[{"wcet_us": 100, "out_bytes": 8, "wcet_us_on": times}]) for name in "ab"]
        body = {"atomic": True, "changes": [{"op": "put", "chain": spec} for spec in specs]}

        def apply(key: int, index: int) -> harness.Json:
            def attempt() -> harness.Reply | bool:
                reply = cluster.request("POST", "/v1/changeovers", body, index, {"Idempotency-Key": str(key)})
                return reply.status == 200 and reply
            return wait_for(attempt, "a decision").body

        first = apply(0, 0)
        for key in range(1, 100):
            apply(key, 0)
        backup = self.back_up()
        self.assertLess(backup.stat().st_size, 500_000)  # the statuses add up to 5 MB
        self.restore(backup, 0)
        cluster.get("/v1/ledger")
        cluster.wait_ready()
        self.assertEqual(apply(0, 2), first)
