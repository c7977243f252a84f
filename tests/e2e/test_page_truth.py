"""The live page never says what is untrue, whichever controller serves it."""
import os
import re
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path
from unittest import mock

import checked_program
import harness
import test_real_frames
from browser import ENTER, Browser
from harness import chain, edge_nodes, wait_for
from test_agent import ask

EXAMPLES = Path(__file__).parents[2] / "examples"


class Page(harness.TestCase):
    def open(self, cluster, fragment="", controller=0, token=None, flags=()):
        if not hasattr(self, "browser"):
            self.browser = self.enterContext(Browser(self.folder, flags=flags))
        self.browser.open(f"{cluster.urls[controller]}/#token={token or cluster.read_token}&{fragment}")
        self.browser.wait_text("#controllers", "this one")
        return self.browser

    def row(self, name):
        """Of the open table, with a bar between its cells."""
        return self.browser.run("return [...document.querySelectorAll('#detail tr')]"
                                ".filter((row) => row.dataset.key === arguments[0])"
                                ".map((row) => [...row.cells].map((cell) => cell.textContent).join('|')).join()", name)


class Chains(Page):
    def test_an_attached_chain_has_its_program_its_missing_ends_and_its_broken_proof(self):
        layout = test_real_frames.plant()
        # With a hard bound, a stage that is slow still makes its last chance.
        layout["jitter"]["at-once"] = {"table": [[0, 1e-5], [40_000, 0]]}
        next(node for node in layout["nodes"] if node["id"] == "edge-1")["jitter"] = "at-once"
        spec = test_real_frames.chain(max_miss=0)
        spec["stages"][0]["wcet_us"] = 1
        cluster = self.start(layout, agents=6, controllers=1)

        def attach(*arguments):
            command = [sys.executable, "-B", checked_program.__file__, cluster.dir, *arguments]
            child = subprocess.Popen(command, stdout=subprocess.DEVNULL)
            self.addCleanup(child.wait)
            self.addCleanup(child.kill)
        attach("stage", "edge-1", "reverse")
        wait_for(lambda: cluster.get("/v1/nodes/edge-1")["programs"], "the stage")
        cluster.put(spec)
        browser = self.open(cluster, "chain=c")
        for words in ("Programsreverse", "attached as its source on cam-1", "attached as its sink on plc-1"):
            browser.wait_text("#detail", words)
        attach("source", "cam-1", "c")
        attach("sink", "plc-1", "c")
        browser.wait_text("#detail", "The proof does not hold: the run time of reverse on edge-1 was above")
        self.assertIn("Misses, proven at mostthe proof does not hold", browser.text("#detail dl"))
        self.assertRegex(browser.text("#detail"), r"run time of reverse on edge-1\d+.*at most 1 µs")
        self.assertEqual(browser.errors(), [])

    def test_a_lost_standby_an_idle_fallback_and_a_revoked_protection(self):
        cluster = self.start(harness.plant(edges=2), traffic=0, controllers=1)
        cluster.put(chain("twice", standby=True), wait="running")
        [first] = edge_nodes(cluster.put(chain("safe", protection="edge"), wait="running"))
        browser = self.open(cluster, "chain=safe")
        browser.wait_text("#detail", f"Fallback for {first}")
        self.assertEqual(browser.text("#detail .badge.idle"), "ready, not in use")
        self.assertEqual(browser.count("#detail .badge.active"), 1)
        cluster.kill(cluster.agent(first))
        browser.type("#search input", "twice" + ENTER)
        browser.wait_text("#detail", "It lacks the standby")
        cluster.kill(cluster.agent(({"edge-1", "edge-2"} - {first}).pop()))
        browser.type("#search input", "safe" + ENTER)
        browser.wait_text("#detail h2", "saferevoked")
        self.assertNotRegex(browser.text("#detail"), "Exposed to|Longest gap")

    def test_a_batch_names_who_shares_it(self):
        cluster = self.start(harness.plant(edges=1, lanes=1), traffic=0, controllers=1)
        stage = {"program": "surface", "wcet_us": [6000, 6500, 7000, 7500], "out_bytes": 64}
        for name in ("top", "low", "side"):
            cluster.put(chain(name, deadline_us=40_000, stages=[stage]), wait="running")
        browser = self.open(cluster, "chain=top")
        browser.wait_text("#detail .batch", "surface on edge-1 runs in batches of up to 4. 3 frames have seats at "
                                            "this time, shared with low, side.")
        self.assertIn("Seated at this time: 3 frames, shared with low, side.", cluster.cli("explain", "top").stdout)
        cluster.cli("retire", "side")
        browser.wait_text("#detail .batch", "2 frames have seats at this time, shared with low.")

    def test_a_graph_is_drawn_with_each_sinks_slowest_path_and_says_what_it_lacks(self):
        layout = harness.plant()
        layout["nodes"].append({"id": "hmi", "kind": "device"})
        layout["links"].append({"id": "to-hmi", "a": "hmi", "b": "sw-2", "mbps": 1000})
        cluster = self.start(layout, traffic=0, controllers=1)
        stages = [{"name": "top", "from": ["cam-1"], "wcet_us": 500},
                  {"name": "low", "from": ["cam-2"], "wcet_us": 500},
                  {"name": "fuse", "from": ["top", "low"], "wcet_us": 200}]
        cluster.put({"id": "strip", "deadline_us": 30_000, "stages": [{**one, "out_bytes": 64} for one in stages],
                     "sources": [{"node": "cam-1", "bytes": 100}, {"node": "cam-2", "bytes": 100}],
                     "sinks": [{"node": "plc-1"}, {"node": "hmi", "from": "top", "deadline_us": 20_000}]},
                    wait="running")
        browser = self.open(cluster, "state=running")
        browser.wait_text("#detail table", "cam-1, cam-2 → plc-1, hmi")
        browser.click("#detail td a")
        browser.wait_text("#detail .graph", "of 20 ms")
        self.assertEqual([browser.count(f"#detail .graph {shape}") for shape in (".box", ".flow")], [7, 6])
        slowest = set()
        for sink in cluster.get("/v1/chains/strip/explain")["grants"][0]["sinks"]:
            stops = [sink["source"], *(hop["name"] for hop in sink["hops"] if "node" in hop), sink["sink"]]
            slowest |= set(zip(stops, stops[1:]))
        self.assertEqual(browser.count("#detail .graph .slowest"), len(slowest))
        self.assertEqual(browser.count("#detail .limit"), 2, "a timeline for each sink")
        self.assertIn("To hmi, on its slowest path, from cam-1.", cluster.cli("explain", "strip").stdout)
        self.assertRegex(cluster.cli("get", "--sink", "hmi").stdout, "strip .* cam-1, cam-2 +plc-1, hmi ")

        cluster.replay([{"at_ms": 0, "op": "fail", "how": "pause", "links": ["to-hmi"]}])
        browser.wait_text("#detail", "It runs without hmi.")
        browser.wait_text("#verdict", "1 chain without some sources or sinks (strip)")
        self.assertIn("runs without hmi", cluster.cli("get").stdout)
        self.assertEqual(browser.errors(), [])

    def test_a_slow_answer_never_leaves_another_chain_under_the_address(self):
        cluster = self.start(traffic=0, controllers=1)
        for name in ("first", "second"):
            cluster.put(chain(name))
        browser = self.open(cluster, "chain=first")
        browser.wait_text("#detail", "Deadline")
        browser.run("const real = fetch;"
                    "window.fetch = (url, how) => url.includes('explain') ? new Promise(() => {}) : real(url, how);"
                    "location.hash = '#chain=second'")
        browser.wait_text("#detail", "Asking the controller")
        self.assertNotIn("first", browser.text("#detail"))
        wait_for(lambda: browser.count("#detail.late"), "the warning")

    def test_every_selector_of_the_manual_finds_its_chains(self):
        cluster = self.start(traffic=0, controllers=1)
        for name, labels in (("x3", {"line": "3", "critical": ""}), ("x4", {"line": "4", "pipe": '4"'}), ("x5", {})):
            cluster.put(chain(name, labels=labels))
        browser = self.open(cluster)
        for text, names in (("line in (3,4)", "x3x4"), ("line notin (3,4)", "x5"), ("critical", "x3"),
                            ("!critical", "x4x5"), ("line!=3", "x4x5")):
            browser.type("#search input", text + ENTER)
            browser.wait_text("#detail", f"Search for{text}Close")
            self.assertEqual("".join(re.findall(r"x\d", browser.text("#detail table"))), names)
        browser.type("#search input", "line!='3'" + ENTER)
        browser.wait_text("#detail", "has the sign '")
        browser.type("#search input", "x4" + ENTER)
        browser.click("#detail dl a[href*=pipe]")
        browser.wait_text("#detail", "1 chain by label")


class Failures(Page):
    def test_a_cut_link_is_not_blamed_on_its_switch(self):
        cluster = self.start(EXAMPLES / "plant.json", controllers=1, agents=1)
        browser = self.open(cluster)
        cut = {"at_ms": 0, "links": ["trunk"]}
        cluster.cli("apply", "-f", EXAMPLES / "chain.json")
        cluster.replay([{**cut, "op": "fail", "how": "pause"}])
        browser.wait_text("#failovers", "1 revoked")
        self.assertRegex(browser.text("#failovers .failover"), r"^trunk\d\d:")
        self.assertRegex(cluster.cli("history").stdout, "weld-check +lost link trunk; revoked")
        browser.click("#failovers .note a[href*=failover]")
        wait_for(lambda: re.search(r"revokedpath_failed: link trunk.*\|≈ [\d.]+ m?s so far$", self.row("weld-check")))

        cluster.replay([{**cut, "op": "restore"}])
        wait_for(lambda: cluster.cli("apply", "-f", EXAMPLES / "chain.json", expect=None).returncode == 0, "its return")
        wait_for(lambda: re.search(r"revokedpath_failed: link trunk.*\|≈ [\d.]+ m?s$", self.row("weld-check")))

    def test_a_protected_chain_has_one_row_that_ends_where_it_runs(self):
        cluster = self.start(harness.plant(edges=5), traffic=0, controllers=1, agents=1)
        for name in ("edge", "full"):
            cluster.put(chain(name, protection=name), wait="running")
        dead = edge_nodes(cluster.status("full"))[0]
        hit = [name for name in ("edge", "full") if dead in edge_nodes(cluster.status(name))]
        browser = self.open(cluster)
        cluster.silence(dead)
        browser.wait_text("#out-of-service", dead + "failed")
        browser.click("#failovers .note a[href*=failover]")
        for name in hit:
            wait_for(lambda: re.fullmatch(rf"{name}\|{dead}\|{edge_nodes(cluster.status(name))[0]} "
                                          r"(on its fallback|by way of its fallback on edge-\d)\|not measured",
                                          self.row(name)), f"the row of {name}")
        self.assertIn("its fallback", cluster.cli("history", "full").stdout)

    def test_parts_that_still_work_are_not_called_down(self):
        def loose_link():
            return cluster.get("/v1/links/edge-3:sw-2")["condition"]

        cluster = self.start(traffic=0, controllers=1)
        browser = self.open(cluster)
        cluster.replay([{"at_ms": 0, "op": "cut", "nodes": ["edge-1"]}])
        browser.wait_text("#zones > :nth-child(2)", "1 unreachable")
        cluster.replay([{"at_ms": 0, "op": "restore", "nodes": ["edge-1"]}])
        ask(cluster.agent("edge-2"), '{"op": "impair", "links": ["edge-2:sw-1"], "loss": 0.2}')
        browser.wait_text("#zones > :nth-child(2)", "1 degraded")
        browser.wait_text("#out-of-service", "edge-2:sw-1degraded")
        for _ in range(3):
            wait_for(lambda: loose_link() in ("healthy", "held"), "the link to be back")
            ask(cluster.agent("edge-3"), '{"op": "silence", "links": ["edge-3:sw-2"]}')
            wait_for(lambda: loose_link() != "healthy", "the link to be missed")
            ask(cluster.agent("edge-3"), '{"op": "restore", "links": ["edge-3:sw-2"]}')
        browser.wait_text("#problems", "1 link held (edge-3:sw-2)")

    def test_a_refusal_goes_once_its_chain_is_admitted(self):
        cluster = self.start(harness.plant(edges=1, lanes=1), traffic=0, controllers=1)
        cluster.put(chain("old", 6000), wait="running")
        for name in ("new", "other"):
            cluster.put(chain(name, 6000), expect=409)
        browser = self.open(cluster)
        browser.wait_text("#refusals", "newno_room")
        cluster.cli("apply", "-f", self.write("swap.json", [{"op": "retire", "id": "old"}, chain("new", 6000)]))
        wait_for(lambda: "newno_room" not in browser.text("#refusals"), "the refusal to go")
        self.assertIn("otherno_room", browser.text("#refusals"))


class Controllers(Page):
    def test_nothing_stays_on_the_page_when_its_token_is_revoked_or_wrong(self):
        cluster = self.start(traffic=0, controllers=1)
        token = cluster.cli("token", "create", "viewer", "--role", "read").stdout.strip()
        browser = self.open(cluster, token=token)
        browser.wait_text("#verdict", "All is well")
        cluster.cli("token", "revoke", "viewer")
        browser.wait_text("#sign-in", "did not accept")
        self.assertNotRegex(browser.text("body"), "All is well|leader|hall")
        browser.run("window.fetch = () => new Promise(() => {})")
        browser.type("#sign-in input", "wrong" + ENTER)
        browser.wait_text("#verdict", "does not answer")
        self.assertEqual(browser.text("main"), "")

    def test_a_controller_that_starts_knows_who_is_below_the_promise(self):
        cluster = self.start(agents=1)
        cluster.put(chain("c"), wait="running")
        wait_for(lambda: cluster.delivery().get("c", {}).get("on_time"), "the first results")
        os.kill(cluster.agent("edge-1")["pid"], signal.SIGSTOP)
        time.sleep(0.5)
        os.kill(cluster.agent("edge-1")["pid"], signal.SIGCONT)
        below = "1 chain below 99.9% in the last 5 minutes (c)"
        self.open(cluster).wait_text("#problems", below)
        cluster.kill(cluster.controller(1))
        cluster.restart(cluster.controller(1))

        def first_verdict():
            try:
                seen = cluster.request("GET", "/v1/cluster", controller=1).body
            except OSError:
                return None
            return seen.get("ready") and seen["revision"] >= cluster.status("c")["revision"] and seen
        self.assertIn(below, [one["message"] for one in wait_for(first_verdict, "its return")["attention"]])
        self.open(cluster, controller=1).wait_text("#problems", below)

    def test_times_are_judged_alike_by_a_controller_whose_clock_is_wrong(self):
        cluster = self.start(traffic=0)
        wrong = (cluster.leader() + 1) % 3
        cluster.kill(cluster.controller(wrong))
        (self.folder / "step").write_bytes(struct.pack("qq", 0, -600 * 10 ** 9))
        library = Path(harness.BINARY).with_name("stepped_clock.so")
        with mock.patch.dict(os.environ, LD_LIBRARY_PATH=str(library.parent), LD_PRELOAD=library.name,
                             CLOCK_STEP_FILE=str(self.folder / "step")):
            cluster.restart(cluster.controller(wrong))
        cluster.wait_ready()
        leader = cluster.leader()

        def set_for(minutes, name, controller):
            at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 60 * minutes))
            body = {"at": at, "changes": [{"op": "put", "chain": chain(name)}]}
            self.assertEqual(cluster.request("POST", "/v1/changeovers", body, controller).status, 200)
        set_for(30, "right", leader)
        cluster.put(chain("tight", deadline_us=500), expect=409)
        browser = self.open(cluster, controller=wrong)
        browser.wait_text("#changes", "rightAll are ready")
        browser.wait_text("#verdict", "All is well")
        wait_for(lambda: re.search(r", \d+ s ago", browser.text("#refusals")), "the refusal's true age")
        set_for(40, "late", wrong if leader != wrong else (wrong + 1) % 3)
        browser.wait_text("#verdict", "would miss its time of day")
        browser.wait_text("#changes .change:last-child", "It would miss its time of day")
        self.assertNotIn("All are ready", browser.text("#changes .change:last-child"))

    def test_it_works_over_tls_and_warns_of_certificates(self):
        cluster = self.start(traffic=0, controllers=1, agents=1, tls=True)
        cluster.cli("apply", "-f", self.write("c.json", chain("c")))
        # The browser does not know the cluster's authority.
        browser = self.open(cluster, "chain=c", token=cluster.token, flags=["--allow-insecure-localhost"])
        browser.wait_text("#detail", "Deadline")
        self.assertEqual(browser.run("return location.protocol"), "https:")
        harness.run("certs", "--dir", cluster.dir / "credentials", "--renew", "--days", 5)
        browser.wait_text("#problems", "about to expire")
        self.assertEqual([error for error in browser.errors() if "valid SSL certificate" not in error], [])
