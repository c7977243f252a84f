"""N1815: the live page knows passive switches, and leaves nothing out that changes what it says."""
import re
import subprocess
import sys

import checked_program
import harness
import test_page_truth
import test_real_frames
from harness import chain, wait_for
from openapi_check import Description
from test_page_outcomes import fork
from test_page_truth import EXAMPLES


class PassiveSwitches(test_page_truth.Page):
    def setUp(self):
        super().setUp()
        self.cluster = self.start(EXAMPLES / "passive/plant.yaml", controllers=1, traffic=0)
        self.cluster.cli("apply", "-f", EXAMPLES / "passive/chain.yaml")
        (self.grant,) = self.cluster.get("/v1/chains/inspect/explain")["grants"]

    def test_a_chain_has_the_times_the_links_and_the_host_that_explain_gives(self):
        browser = self.open(self.cluster, "chain=inspect")
        picture, stage, result = self.grant["hops"]
        browser.wait_text("#detail", f"Hosts: {picture['to']} for cam-1.")
        self.assertNotIn("undefined", browser.text("#detail"))
        shown = dict(re.findall(r"(send|compute) ([\d.]+) ms", browser.text("#detail .key")))
        for kind, hops in (("send", (picture, result)), ("compute", (stage,))):
            self.assertAlmostEqual(float(shown[kind]), sum(hop["service_us"] + hop["delay_us"] for hop in hops) / 1000,
                                   delta=0.1)
        links = ", ".join(queue["link"] for queue in picture["queues"])
        self.assertIn(f"cam-1 → {picture['to']} over {links}|", self.row("0"))
        for part, words in (("node=sw-1", "It is passive"), ("node=cam-1", "one of its hosts: edge-1, edge-2")):
            self.open(self.cluster, part).wait_text("#detail", words)
        self.assertEqual(browser.errors(), [])

    def test_a_switch_names_the_chains_that_hold_its_memory(self):
        node, described = self.cluster.get("/v1/nodes/sw-1"), Description(self.cluster.get("/v1/openapi.json"))
        operation = described.find("GET", "/v1/nodes/sw-1")
        self.assertEqual(described.answer_faults(operation, 200, "application/json", node), [])
        memory = node["memory"]
        fullest = memory["ports"][0]
        self.assertEqual(fullest["link"], self.grant["hops"][0]["queues"][1]["link"])
        self.assertEqual(fullest["largest"], ["inspect"])
        self.assertTrue(3 * 1542 < fullest["bytes"] < memory["bytes"] <= memory["buffer_bytes"], memory)
        browser = self.open(self.cluster, "node=sw-1")
        browser.wait_text("#detail", f"{memory['bytes']:,} of its {memory['buffer_bytes']:,} bytes")
        self.assertRegex(self.row(fullest["link"]), f"{fullest['bytes']:,}.*inspect")
        self.assertEqual(browser.errors(), [])

    def test_a_link_is_as_full_as_its_rates_make_it(self):
        share = self.grant["hops"][0]["mbps"] / 900
        listed = {part["link"]: part["mean"] for part in self.cluster.get("/v1/parts")["parts"] if "link" in part}
        self.assertAlmostEqual(listed["l1"], share, delta=0.002)
        self.open(self.cluster, "link=l1").wait_text("#detail", f"{share:.0%} booked")
        self.assertIn(f"{share:.0%}", self.cluster.cli("plant").stdout)
        self.cluster.cli("retire", "inspect")
        wait_for(lambda: not any(part["mean"] for part in self.cluster.get("/v1/parts")["parts"]), "an empty plant")


class Omissions(test_page_truth.Page):
    def test_a_labels_link_finds_its_chain_whatever_signs_it_has(self):
        cluster = self.start(traffic=0, controllers=1)
        cluster.put(chain("x", labels={"mail": "a+b@c#d\\e*"}))
        browser = self.open(cluster, "chain=x")
        browser.click("#detail dl a[href*=mail]")
        browser.wait_text("#detail", "1 chain by label")

    def test_a_chain_with_no_way_around_is_not_counted_as_protected(self):
        cluster = self.start(harness.plant(edges=1), traffic=0, controllers=1)
        self.assertFalse(cluster.put({**fork("bare"), "protection": "edge"}, wait="running")["fallbacks"])
        self.assertEqual(cluster.get("/v1/cluster")["protected_chains"], 0)

    def test_a_cancel_that_a_failed_camera_has_not_confirmed_says_so(self):
        cluster = self.start(controllers=1, agents=6)
        cluster.put(chain("c", readmit=True), wait="running")
        cluster.cli("apply", "-f", self.write("c.json", chain("c", wcet_us=1500)), "--at", "+10m")
        (change,) = (one["id"] for one in cluster.get("/v1/changes")["changes"] if one["state"] == "armed")
        cluster.kill(cluster.agent("cell"))
        cluster.wait_state("c", "revoked")
        cluster.cli("cancel", "--id", change, expect=None)
        self.open(cluster).wait_text(f"#changes [data-key='{change}']", "Not confirmed by cam-1")
        self.assertIn("not confirmed by cam-1", cluster.cli("changes").stdout)

    def test_a_dead_model_is_not_shown_as_a_dead_server(self):
        cluster = self.start(test_real_frames.plant(), agents=6, controllers=1)
        command = [sys.executable, "-B", checked_program.__file__, cluster.dir]
        children = [subprocess.Popen([*command, *arguments], stdout=subprocess.DEVNULL) for arguments in (
            ("stage", "edge-1", "reverse"), ("source", "cam-1", "c"), ("sink", "plc-1", "c"))]
        for child in children:
            self.addCleanup(child.wait)
            self.addCleanup(child.kill)
        wait_for(lambda: cluster.get("/v1/nodes/edge-1")["programs"], "the stage")
        cluster.put(test_real_frames.chain(), wait="running")
        children[0].kill()
        self.open(cluster).wait_text("#failovers", "reverse on edge-1")
