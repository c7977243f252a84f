"""Once a part is back, the plant becomes what it was."""
import harness
from harness import chain, edge_nodes, plant, wait_for


def protected(name, priority):
    """It takes more than half of a lane."""
    return chain(name, wcet_us=6000, deadline_us=60_000, protection="edge", priority=priority)


class HealingTest(harness.TestCase):
    def test_a_full_plant_gets_its_grants_back_and_the_history_says_why(self):
        cluster = self.start(plant(edges=3, lanes=1), agents=1)
        before = {spec["id"]: cluster.put(spec, wait="running") for spec in (protected("a", 1), protected("b", 9))}
        home = edge_nodes(before["a"])[0]
        cluster.silence(home)
        wait_for(lambda: cluster.status("b").get("protection_missing"), "the spare to be taken")
        wait_for(lambda: all(hop.get("node") != home for grant in cluster.status("a")["grants"]
                             for hop in grant["hops"]), "the first grant to be given up")
        cluster.replay([{"at_ms": 0, "op": "restore", "nodes": [home]}])

        def places(status):
            return [[grant["hops"] for grant in status[key]] for key in ("grants", "fallbacks")]
        wait_for(lambda: all(places(cluster.status(name)) == places(status) and
                             not cluster.status(name).get("protection_missing") for name, status in before.items()),
                 "both chains to be where they were")
        self.assertIn("heal", [entry.get("purpose") for entry in cluster.get("/v1/history?chain=a")["entries"]])
        self.assertRegex(cluster.cli("history", "a").stdout, r"moved +a +to get back what a failure cost it; from edge")
        cluster.verify()
