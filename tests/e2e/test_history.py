"""Who changed what and when, named tokens, and the story that `history` tells."""
import datetime
import threading

import harness
from harness import chain, edge_nodes, run, wait_for
from openapi_check import Description


class HistoryTest(harness.TestCase):
    def story(self, cluster, controller, query=""):
        path = "/v1/history" + query
        reply = wait_for(lambda: (now := cluster.request("GET", path, None, controller)).status == 200 and now, path)
        description = Description(cluster.get("/v1/openapi.json"))
        operation = description.find("GET", "/v1/history")
        self.assertEqual(description.answer_faults(operation, 200, "application/json", reply.body), [])
        return reply.body["entries"]

    def token(self, cluster, name, *options):
        path = self.write(name + ".token", cluster.cli("token", "create", name, *options).stdout)
        path.chmod(0o600)
        return path

    def test_a_night_is_told_alike_by_every_controller_and_after_a_restore(self):
        began = datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(milliseconds=1)
        cluster = self.start()
        alice = ("--token-file", self.token(cluster, "alice"))
        why = 'café & "wider" coil?'
        cluster.cli("apply", "-f", self.write("a.json", chain("mobile")), "-m", why, *alice)
        left = edge_nodes(cluster.status("mobile"))[0]
        cluster.put(chain("pinned", on=[left]), wait="running")
        cluster.cli("apply", "-f", self.write("b.json", chain("mobile", priority=7)), "--message", "urgent", *alice)
        cluster.cli("apply", "-f", self.write("c.json", chain("tight", deadline_us=500)), *alice, expect=3)
        # Controllers take their first reading after 2 s, and a gap lies between two.
        wait_for(lambda: cluster.delivery().get("mobile", {}).get("cycles", 0) > 400, "a first reading")
        cluster.kill(cluster.agent(left))
        revoked = cluster.wait_state("pinned", "revoked")
        self.assertEqual((revoked["changed"]["by"], revoked["applied"]["by"]), ("cluster", "admin"))
        self.assertLess(began, datetime.datetime.fromisoformat(revoked["applied"]["at"]))
        self.assertLess(revoked["applied"]["at"], revoked["changed"]["at"])

        def has_moved(entry):
            return entry.get("was_on") == [left] != entry["went_to"] and entry["state"] == "running"
        # A busy machine may add false alarms, between which the sink's misses cannot be shared out.
        wait_for(lambda: (outages := [one for one in self.story(cluster, 0, "?chain=mobile") if "was_on" in one])
                 and any(has_moved(one) and (one["measured"] or len(outages) > 1) for one in outages), "the gap")
        wait_for(lambda: cluster.get(f"/v1/nodes/{left}")["condition"] == "failed", "the verdict")
        cluster.cli("cordon", left, "-m", "fan", *alice)
        text = cluster.cli("history", "--since", "1h").stdout
        for line in (r'alice +added +mobile +cam-1 to plc-1 within 20 ms +"café & "wider" coil\?"',
                     r'alice +changed +mobile +priority default -> 7 +"urgent"', r"alice +refused +tight +impossible: ",
                     rf"cluster +displaced +mobile +lost node {left}; from {left} to edge-\d; gap of .*s at plc-1",
                     r"cluster +displaced +pinned +lost .*; revoked \(", rf"cluster +failed +node {left}",
                     rf'alice +cordoned +node {left} +"fan"', r"admin +token created +alice"):
            self.assertRegex(text, r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d\.\d{3} +" + line)
        self.assertEqual({one["chain"] for one in cluster.cli_json("history", "tight")["entries"]}, {"tight"})
        self.assertEqual(cluster.cli_json("history", "--until", "1d")["entries"], [])
        self.assertIn("is no time such as", cluster.cli("history", "--since", "yesterday", expect=2).stderr)
        self.assertRegex(cluster.cli("get", "mobile").stdout, r'alice: "urgent"')
        self.assertRegex(cluster.cli("watch", "--after", 0, "--count", 1).stdout, r'\d\d:\d\d:\d\d.* alice .*"café')

        def settled(entries):
            """Without the outages, whose gaps may yet be measured, or what has come since."""
            entries = [one for one in entries if "was_on" not in one or one["state"] == "revoked"]
            return entries[:1 + next(at for at, one in enumerate(entries) if one["kind"] == "maintenance")]
        told = settled(self.story(cluster, 0))
        cluster.kill(cluster.controller(1))
        cluster.restart(cluster.controller(1), wipe=True)
        wait_for(lambda: cluster.cli_json("status", expect=None)["endpoints"][1]["role"] != "no answer", "its return")
        for index in (1, 2):
            self.assertEqual(settled(self.story(cluster, index)), told)
        cluster.cli("backup", self.folder / "backup")
        cluster.down()
        restored = harness.Cluster(self.folder / "restored", harness.plant())
        self.addCleanup(restored.down)
        run("up", "--dir", restored.dir, "--backup", self.folder / "backup", "--agents", 1)
        self.assertEqual(settled(self.story(restored, 2)), told)
        restored.cli("token", "confirm", "alice")
        self.assertEqual(restored.cli_json("get", "pinned", *alice)["applied"], revoked["applied"])

    def test_a_large_changeover_is_folded_and_a_long_message_refused(self):
        cluster = self.start(controllers=1, agents=1, traffic=0)
        chains = self.write("many.json", [chain(f"c{index:02}", stages=[], bytes=100) for index in range(30)])
        self.assertIn("may have 256", cluster.cli("apply", "-f", chains, "-m", "x" * 257, expect=2).stderr)
        cluster.cli("apply", "-f", chains, "-m", "two\nlines\x1b[2J")
        text = cluster.cli("history").stdout
        self.assertRegex(text, r"18 more +18 added")
        self.assertEqual(text.count(r'"two\nlines\u001b[2J"'), 12)
        self.assertEqual(cluster.cli("history", "--all").stdout.count(" added "), 30)
        self.assertEqual(cluster.get("/v1/history?limit=5")["omitted"], 25)
        cluster.cli("retire", "c00", "--at", "+1h", "-m", "two\nlines\x1b[2J")
        self.assertRegex(cluster.cli("history").stdout, r"18 more +18 added\n.* timed +c00")

    def test_timed_changes_and_readmissions_are_told(self):
        cluster = self.start(controllers=1, traffic=0)
        cluster.put(chain("goes", on=["edge-1"]), wait="running")
        cluster.put(chain("back", on=["edge-2"], readmit=True), wait="running")
        changes = self.write("changes.json", [chain("comes", on=["edge-1"]), {"op": "retire", "id": "goes"}])
        cluster.cli("apply", "-f", changes, "--at", "+1h", "-m", "too late")
        cluster.cli("cancel", "-m", "sooner")
        wait_for(lambda: cluster.cli("apply", "-f", changes, "--at", "+3s", "-m", "now", "--no-wait",
                                     expect=None).returncode == 0, "a timed changeover")
        agent = cluster.agent("edge-2")
        cluster.kill(agent)
        cluster.wait_state("back", "revoked")
        cluster.restart(agent)
        for name, state in (("back", "running"), ("comes", "running"), ("goes", "retired")):
            cluster.wait_state(name, state)

        def told(name):
            return [(one["kind"], one["by"], one.get("message")) for one in self.story(cluster, 0, "?chain=" + name)
                    if "was_on" not in one and one["kind"] not in ("refused", "change")]
        states = [one["change_state"] for one in self.story(cluster, 0, "?chain=comes") if one["kind"] == "change"]
        self.assertEqual(states, ["armed", "aborting", "aborted", "armed", "trial", "committed"])  # N1688
        timed = [("timed", "admin", "too late"), ("cancelled", "admin", "sooner"), ("timed", "admin", "now")]
        self.assertEqual(told("comes"), [*timed, ("added", "admin", "now")])
        self.assertEqual(told("goes"), [("added", "admin", None), *timed, ("retired", "admin", "now")])
        self.assertEqual(told("back")[:2], [("added", "admin", None), ("readmitted", "cluster", None)])
        self.assertRegex(cluster.cli("history", "goes").stdout, r"cancelled +goes +its retirement at ")

    def test_a_token_is_replaced_without_a_failed_call_on_any_controller(self):
        cluster = self.start(agents=1, traffic=0)
        cluster.wait_ready()
        secrets = [self.token(cluster, "ci-0").read_text().strip()]
        statuses, in_use, done = [], threading.Lock(), threading.Event()

        def call(secret, index, method="GET", path="/v1/chains"):
            return cluster.request(method, path, None, index, {"Authorization": "Bearer " + secret}).status

        def keep_calling():
            while not done.wait(0.002):
                with in_use:
                    statuses.extend(call(secrets[-1], index) for index in range(3))
        caller = threading.Thread(target=keep_calling)
        caller.start()
        try:
            for turn in range(1, 6):
                fresh = cluster.cli_json("token", "create", f"ci-{turn}")["token"]
                with in_use:
                    secrets.append(fresh)
                cluster.cli("token", "revoke", f"ci-{turn - 1}")
                wait_for(lambda count=len(statuses): len(statuses) > count, "a call with the new token")
        finally:
            done.set()
            caller.join()
        # An election on a busy machine gives 503, which a client retries.
        self.assertEqual(set(statuses) - {503}, {200})
        wait_for(lambda: [call(secrets[0], index) for index in range(3)] == [401] * 3, "the revocation")

        reader = self.token(cluster, "board", "--role", "read").read_text().strip()
        self.assertEqual(call(reader, 0, "DELETE", "/v1/chains/x"), 403)
        self.assertEqual(call(secrets[-1], 0, "DELETE", "/v1/tokens/board"), 403)
        listed = cluster.cli_json("token", "list")["tokens"]
        self.assertEqual([(one["name"], one["role"], one["created"]["by"]) for one in listed],
                         [("board", "read", "admin"), ("ci-5", "write", "admin")])
        for arguments, words in [(["create", "board"], "already"), (["create", "cluster"], "stands for"),
                                 (["revoke", "admin"], "file"), (["revoke", "nobody"], "no token"),
                                 (["create"], "needs a NAME"), (["create", "x", "--role", "root"], "role")]:
            self.assertIn(words, cluster.cli("token", *arguments, expect=None).stderr)
        cluster.cli("backup", self.folder / "backup")
        cluster.down()
        files = [path for path in self.folder.rglob("*") if path.is_file() and path.suffix != ".token"]
        stored = b"".join(path.read_bytes() for path in files)
        self.assertEqual([secret for secret in secrets if secret.encode() in stored], [])
