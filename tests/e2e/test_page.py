"""The live page, in a real browser."""
import json
import urllib.parse

import harness
from browser import ENTER, Browser
from harness import chain, wait_for

MARKUP = "<b id=made>é&amp;#/?"


class PageTest(harness.TestCase):
    def setUp(self):
        super().setUp()
        # A zone, a node, and the links named after it, all with markup in their names.
        layout = json.dumps(harness.plant()).replace("hall", MARKUP).replace("edge-2", MARKUP)
        self.cluster = self.start(json.loads(layout))
        self.browser = self.enterContext(Browser(self.folder))

    def test_it_shows_the_plant_a_chain_and_a_failover_with_names_as_text(self):
        cluster, browser = self.cluster, self.browser
        cluster.put(chain(MARKUP + "!", on=[MARKUP]), wait="running")
        cluster.put(chain("tight", deadline_us=500), expect=409)
        browser.open(f"{cluster.urls[0]}/#token={cluster.read_token}")
        browser.wait_text("#verdict", "All is well")
        self.assertNotIn(cluster.read_token, browser.run("return location.href"))
        browser.wait_text("#figures", "1chains running")
        browser.wait_text("#decisions", "tightimpossible")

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

        cluster.call("POST", "/v1/maintenance", {"action": "cordon", "nodes": ["edge-3"]})
        cluster.put(chain("mobile", on=["edge-3", MARKUP]), wait="running")
        cluster.call("POST", "/v1/maintenance", {"action": "uncordon", "nodes": ["edge-3"]})
        cluster.kill(cluster.agent(MARKUP))
        browser.wait_text("#failovers", "running again1 revoked")
        browser.wait_text("#verdict", "1 chain revoked")
        browser.wait_text("#attention", MARKUP + "failed")
        browser.wait_text("#detail h2", "revoked")
        wait_for(lambda: browser.count("#zones path.failed") == 1, "a red square")

        self.assertEqual(browser.count("#made"), 0)
        self.assertEqual(browser.errors(), [])
        loaded = browser.run("return performance.getEntriesByType('resource').map(({name}) => name)")
        self.assertEqual({urllib.parse.urlsplit(url).netloc for url in loaded}, {cluster.urls[0].split("//")[1]})

    def test_it_shows_a_chains_protection_and_says_when_that_is_missing(self):
        cluster, browser = self.cluster, self.browser
        status = cluster.put(chain("safe", on=["edge-1", "edge-3"], protection="full"), wait="running")
        browser.open(f"{cluster.urls[0]}/#token={cluster.read_token}")
        browser.wait_text("#verdict", "All is well")
        browser.type("#search input", "safe" + ENTER)
        for words in ("Second copy", "Fallback for edge-", "Exposed tocell, cam-1, plc-1"):
            browser.wait_text("#detail", words)
        cluster.kill(cluster.agent(harness.edge_nodes(status)[0]))
        browser.wait_text("#verdict", "1 chain without protection: safe")
        browser.wait_text("#detail", "It lacks the protection")
        self.assertEqual(browser.errors(), [])

    def test_it_asks_for_a_token_finds_things_and_says_when_it_is_out_of_date(self):
        cluster, browser = self.cluster, self.browser
        cluster.put(chain("weld-1"))
        browser.open(cluster.urls[1])
        browser.type("#sign-in input", "wrong" + ENTER)
        browser.wait_text("#sign-in", "did not accept")
        self.assertEqual(browser.text("main"), "")
        browser.type("#sign-in input", cluster.read_token + ENTER)
        browser.wait_text("#controllers", "this one")
        for query, found in [("cam-1:cell", "Linkcam-1:cell"), ("sw-1", "Switchsw-1"), ("weld", "weld-1"),
                             ("nothing", "0 chains")]:
            browser.type("#search input", query + ENTER)
            browser.wait_text("#detail", found)
        self.assertEqual(browser.errors(), [])
        self.assertIn("default-src 'none'", cluster.request("GET", "/").headers["Content-Security-Policy"])
        cluster.kill(cluster.controller(1))
        browser.wait_text("#verdict", "does not answer")
