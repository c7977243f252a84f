"""The live page, in a real browser."""
import json
import os
import signal
import urllib.parse

import harness
from browser import ENTER, TAB, Browser
from harness import chain, wait_for

MARKUP = "<b id=made>é&amp;#/?"


class PageTest(harness.TestCase):
    def setUp(self):
        super().setUp()
        # A zone, a node, and the links named after it, all with markup in their names.
        layout = json.dumps(harness.plant()).replace("hall", MARKUP).replace("edge-2", MARKUP)
        self.layout = json.loads(layout)
        self.browser = self.enterContext(Browser(self.folder))

    def begin(self, traffic=0):
        """Without frames, a busy machine cannot put a chain below its promise."""
        return self.start(self.layout, traffic=traffic), self.browser

    def test_it_shows_the_plant_a_chain_and_a_failover_with_names_as_text(self):
        cluster, browser = self.begin()
        cluster.put(chain(MARKUP + "!", on=[MARKUP]), wait="running", message=MARKUP)
        cluster.put(chain("tight", deadline_us=500), expect=409)
        browser.open(f"{cluster.urls[0]}/#token={cluster.read_token}")
        browser.wait_text("#verdict", "All is well")
        self.assertNotIn(cluster.read_token, browser.run("return location.href"))
        browser.wait_text("#figures", "1chain running")
        browser.wait_text("#refusals", "tightimpossible")

        browser.click("#zones > :nth-child(2) a")
        browser.wait_text("#detail h2", "Zone" + MARKUP)
        browser.click(f"#detail a[title='{MARKUP}']")
        browser.wait_text("#detail h2", "Edge node" + MARKUP)
        self.assertEqual(browser.run("return [...document.querySelectorAll('#detail rect.load3')]"
                                     ".filter((bar) => bar.height.baseVal.value > 0).length"), 8, "a bar for each slot")
        browser.click("#detail .chips a")
        browser.wait_text("#detail h2", f"Chain{MARKUP}!running")
        hops = cluster.status(MARKUP + "!")["grants"][0]["hops"]
        self.assertEqual(browser.count("#detail rect.chance"), sum(len(hop["runs"]) for hop in hops))
        browser.wait_text("#detail .key", "compute 1 ms")
        browser.wait_text("#detail dl", "by admin: " + MARKUP)

        cluster.call("POST", "/v1/maintenance", {"action": "cordon", "nodes": ["edge-3"]})
        cluster.put(chain("mobile", on=["edge-3", MARKUP]), wait="running")
        cluster.call("POST", "/v1/maintenance", {"action": "uncordon", "nodes": ["edge-3"]})
        cluster.kill(cluster.agent(MARKUP))
        browser.wait_text("#failovers", "running again1 revoked")
        browser.wait_text("#verdict", "1 chain revoked")
        browser.click("#failovers .note a")
        browser.wait_text("#detail table", f"mobile{MARKUP}edge-3")
        browser.click("#problems a")
        browser.wait_text("#detail", "revokedClose1 chain.")
        browser.click("#detail td a")
        browser.wait_text("#out-of-service", MARKUP + "failed")
        browser.wait_text("#zones > :nth-child(2)", "1 down")
        browser.wait_text("#detail h2", "!revoked")
        wait_for(lambda: browser.count("#zones path.failed") == 1, "a red square")

        self.assertEqual(browser.count("#made"), 0)
        self.assertEqual(browser.errors(), [])
        loaded = browser.run("return performance.getEntriesByType('resource').map(({name}) => name)")
        self.assertEqual({urllib.parse.urlsplit(url).netloc for url in loaded}, {cluster.urls[0].split("//")[1]})

    def test_it_shows_a_chains_protection_and_says_when_that_is_missing(self):
        cluster, browser = self.begin()
        status = cluster.put(chain("safe", on=["edge-1", "edge-3"], protection="full"), wait="running")
        browser.open(f"{cluster.urls[0]}/#token={cluster.read_token}")
        browser.wait_text("#verdict", "All is well")
        browser.type("#search input", "safe" + ENTER)
        for words in ("Second copy", "Fallback for edge-", f"Exposed tozone {MARKUP}, cell, cam-1, plc-1"):
            browser.wait_text("#detail", words)
        browser.wait_text("#figures", "1protected")
        browser.wait_text("#zones", "reserve")
        spare = ({"edge-1", "edge-3"} - set(harness.edge_nodes(status))).pop()
        browser.type("#search input", spare + ENTER)
        browser.wait_text("#detail", "reserve for fallbacks, 5%")
        self.assertEqual(browser.count("#detail rect.reserve"), 8)
        browser.type("#search input", "safe" + ENTER)
        cluster.kill(cluster.agent(harness.edge_nodes(status)[0]))
        browser.wait_text("#verdict", "1 chain without protection (safe)")
        browser.wait_text("#detail", "It lacks the protection")
        self.assertEqual(browser.errors(), [])

    def test_it_finds_a_chain_by_its_label_and_shows_its_timed_change(self):
        cluster, browser = self.begin()
        cluster.put(chain("weld-1", labels={"line": "4"}), wait="running")
        cluster.cli("apply", "-f", self.write("next.json", chain("weld-1", 2000, labels={"line": "4"})), "--at", "+1h")
        browser.open(f"{cluster.urls[0]}/#token={cluster.read_token}")
        browser.wait_text("#changes", "1 to move")
        browser.type("#search input", "line=4" + ENTER)
        browser.click("#detail td a")
        for words in ("Labelsline=4", "Nextmoves at ", "Grant for the next change"):
            browser.wait_text("#detail", words)

    def test_it_asks_for_a_token_finds_things_and_says_when_it_is_out_of_date(self):
        cluster, browser = self.begin()
        cluster.put(chain("weld-1"))
        browser.open(cluster.urls[1])
        wait_for(lambda: browser.run("return document.activeElement.name") == "token", "the focus")
        browser.type("#sign-in input", "wrong" + ENTER)
        browser.wait_text("#sign-in", "did not accept")
        self.assertEqual(browser.text("main"), "")
        browser.type("#sign-in input", cluster.read_token + ENTER)
        browser.wait_text("#controllers", "this one")
        for query, found in [("cam-1:cell", "Linkcam-1:cell"), ("sw-1", "Switchsw-1"), ("ELD-", "weld-1"),
                             ("dge-3", "1 nodeedge-32 links"), ("ID=MADE", "1 zone"), ("nothing", "No chain")]:
            browser.type("#search input", query + ENTER)
            browser.wait_text("#detail", found)
        self.assertEqual(browser.errors(), [])
        self.assertIn("default-src 'none'", cluster.request("GET", "/").headers["Content-Security-Policy"])
        cluster.replay([{"at_ms": 0, "op": "fail", "how": "pause", "links": ["edge-3:sw-1"]}])
        browser.wait_text("#verdict", "1 link failed (edge-3:sw-1)")
        os.kill(cluster.controller(1)["pid"], signal.SIGSTOP)
        self.addCleanup(os.kill, cluster.controller(1)["pid"], signal.SIGCONT)
        browser.wait_text("#verdict", "does not answer: what you see is")
        self.assertEqual(browser.text("#controllers"), "")

    def test_every_controllers_refusals_and_every_row_of_a_long_list_can_be_reached(self):
        cluster, browser = self.begin()
        refused = [{"op": "put", "chain": chain(f"tight-{index}", deadline_us=500)} for index in range(105)]
        for index in range(3):
            wait_for(lambda: cluster.request("POST", "/v1/changeovers", {"changes": refused[index::3]}, index,
                                             {"Idempotency-Key": str(index)}).status == 200, "the refusals")
        whole = [{"op": "put", "chain": spec} for spec in (chain("fine"), chain("culprit", deadline_us=500))]
        cluster.call("POST", "/v1/changeovers", {"changes": whole, "atomic": True}, expect=409)
        browser.open(f"{cluster.urls[0]}/#token={cluster.read_token}")
        browser.wait_text("#refusals", "culpritimpossible")
        browser.click("#refusals a")
        browser.click("#detail button.more")
        wait_for(lambda: browser.count("#detail .refusal") == 106, "all refusals")
        browser.type("#search input", "tight-104" + ENTER)
        browser.wait_text("#detail", "1 refusaltight-104")
        self.assertRegex(browser.text("#detail .refusal"), r"^tight-104impossible.*\d\d:\d\d:\d\d, .*asked by admin$")

    def test_it_works_by_keyboard_and_touch_while_it_is_redrawn(self):
        cluster, browser = self.begin(traffic=1)
        cluster.put(chain("weld-1"), wait="running")
        browser.open(f"{cluster.urls[0]}/#token={cluster.read_token}")
        browser.wait_text("#zones", "1 chain")
        browser.run("document.querySelector('#zones a').focus()")
        cluster.put(chain("weld-2"), wait="running")
        browser.wait_text("#zones", "2 chains")
        browser.press(ENTER)
        browser.wait_text("#detail h2", "Zone")

        browser.point("#decisions a")
        browser.wait_text("#detail h2", "Chainweld-2")
        browser.point(".brand", hold_ms=None)
        cluster.put(chain("weld-3"))
        browser.wait_text("#decisions", "weld-3")
        for _ in range(2):
            browser.press(TAB)
        counted = browser.text("#detail dl")
        wait_for(lambda: browser.text("#detail dl") != counted, "a redraw with new counts")
        self.assertEqual(browser.run("return document.activeElement.textContent"), "cam-1")

        browser.resize(600, 900)
        browser.point("#detail summary", "touch")
        browser.wait_text("#detail table", "compute on")
        self.assertTrue(browser.run("return document.querySelector('.limit').getBoundingClientRect().x < innerWidth"))
        self.assertEqual(browser.errors(), [])

    def test_it_stays_readable_and_keeps_the_readers_place(self):
        long_id = "a-chain-with-a-very-long-name-" * 6
        self.layout["description"] = "Hot strip mill"
        self.layout["nodes"][3]["description"] = "Rack 7, upper half"
        cluster, browser = self.begin()
        names = [long_id, *(f"c{index:03}" for index in range(130))]
        cluster.cli("apply", "-f", self.write("many.json", [chain(name, stages=[], bytes=1) for name in names]))
        cluster.put(chain("pinned", on=["edge-1"]), wait="running")
        cluster.put(chain("tight", deadline_us=500), expect=409)
        cluster.cli("drain", "edge-1", expect=3)
        browser.open(f"{cluster.urls[0]}/#token={cluster.read_token}")
        browser.wait_text("#plant", "Hot strip mill")
        browser.wait_text("#zones", "fullest lanes")
        browser.wait_text("#refusals", "tight")
        self.assertTrue(browser.run("return refusals.getBoundingClientRect().bottom < innerHeight"))
        browser.click("#problems a[href*=draining]")
        browser.wait_text("#detail table", "pinnedrunningIt is stuck: ")
        browser.type("#search input", "edge-1" + ENTER)
        browser.wait_text("#detail", "Rack 7, upper half")
        self.assertEqual(browser.run("return search.elements[0].value"), "edge-1")

        browser.resize(700, 900)
        browser.click("#figures a")
        browser.wait_text("#detail table", long_id)
        self.assertEqual(browser.run("return detail.scrollWidth - detail.clientWidth"), 0)
        browser.point("#detail button.more", hold_ms=None)
        place = browser.run("return scrollY")
        browser.point("#detail button.more")
        browser.wait_text("#detail table", "c129")
        self.assertEqual(browser.run("return scrollY"), place)
        browser.click("#detail a[title=c110]")
        browser.wait_text("#detail .chart", "deadline")
        self.assertEqual(browser.run("return document.querySelector('.chart').getScreenCTM().a"), 1, "unscaled text")
        browser.back()
        browser.wait_text("#detail table", "c129")
        wait_for(lambda: browser.run("return scrollY") == place, "the same place")
        browser.click("#sign-out")
        browser.wait_text("#sign-in", "Enter a token")
        self.assertEqual(browser.run("return sessionStorage.length"), 0)
