"""Chains that ask for `zone` protection outlive a whole server room, with both kinds of switch."""
import json
import subprocess
import sys
import time
from pathlib import Path

import harness
from harness import run_json, wait_for
from test_switch_over import stopped

ROOMS = ("east", "west", "north")
PERIOD_US = 10_000


def rooms(names=ROOMS, passive=False):
    """A shop's devices hang on `cell`, and that on `hub`. The hub has a fibre to each room's door, with two servers."""
    switch = {"kind": "switch"} | ({"passive": True, "buffer_bytes": 2_000_000} if passive else {})
    devices = ["cam-1", "plc-1"]
    nodes = [{"id": name, "zone": "shop", **switch} for name in ("cell", "hub")]
    nodes += [{"id": name, "zone": "shop", "kind": "device"} for name in devices]
    pairs = [("cell", "hub"), *((device, "cell") for device in devices)]
    for room in names:
        servers = [f"{room}-1", f"{room}-2"]
        nodes += [{"id": f"{room}-door", "zone": room, **switch}]
        nodes += [{"id": server, "zone": room, "kind": "edge", "lanes": 1} for server in servers]
        pairs += [(other, f"{room}-door") for other in ("hub", *servers)]
    return {"cycle_us": PERIOD_US, "slot_us": 125, "clock_error_us": 1, "nodes": nodes,
            "links": [{"id": f"{a}:{b}", "a": a, "b": b, "mbps": 10_000, "delay_us": 5} for a, b in pairs]}


def chain(name, **fields):
    return harness.chain(name, **{"wcet_us": 1000, "protection": "zone", "bytes": 400, **fields})


def room_of(grant):
    return next(hop["node"] for hop in grant["hops"] if "node" in hop).split("-")[0]


class Planning(harness.TestCase):
    def schedule(self, layout, specs):
        self.plant, self.ledger = self.write("plant.json", layout), self.write("ledger.json", "")
        puts = self.write("puts", "".join(json.dumps({"at_ms": 0, "op": "put", "chain": one}) + "\n" for one in specs))
        self.report = run_json("schedule", self.plant, puts, "--ledger", self.ledger)
        return json.loads(self.ledger.read_text())["chains"]

    def outside_faults(self):
        checker = Path(__file__).parents[1] / "faults/check_ledger.py"
        return subprocess.run([sys.executable, "-B", checker, self.plant, self.ledger], text=True,
                              capture_output=True).stdout.strip()

    def spoil(self, chains):
        self.ledger.write_text(json.dumps({"revision": 1, "chains": chains}))
        return " ".join(run_json("verify", self.plant, self.ledger, expect=1)["faults"]), self.outside_faults()

    def test_three_rooms_keep_a_third_in_reserve_and_two_a_half(self):
        for names, passive, held in ((ROOMS, False, 40), (ROOMS, True, 40), (ROOMS[:2], False, 20)):
            with self.subTest(rooms=len(names), passive=passive):
                chains = self.schedule(rooms(names, passive), [chain(f"c{i}") for i in range(60)])
                self.assertEqual(run_json("verify", self.plant, self.ledger)["protected"], held)
                self.assertEqual(self.outside_faults(), "0 faults")
                self.assertEqual({tuple(one["exposed"]["zones"]) for one in chains}, {("shop",)})

    def test_no_room_costs_more_than_the_status_says(self):
        chains = self.schedule(rooms(), [chain(f"c{i}") for i in range(60)])
        for room in ROOMS:
            rows = run_json("simulate", self.plant, self.ledger, "--fail", room, "--cycles", 200)["chains"]
            for status, row in zip(chains, rows, strict=True):
                self.assertLessEqual(row["longest_gap_cycles"] * PERIOD_US, status["gap_us"], status["id"])
                self.assertLessEqual(status["gap_us"], 30_000)

    def test_both_checkers_find_a_zone_that_is_not_covered(self):
        chains = self.schedule(rooms(), [chain("c")])
        room, = chains[0]["fallbacks"][0]["covers"].pop("zones")
        for faults in self.spoil(chains):
            self.assertIn(f"zone {room}", faults)

    def test_both_checkers_find_a_reserve_that_holds_each_server_but_not_their_room(self):
        chains = self.schedule(rooms(ROOMS[:2]), [chain(f"c{i}", protection="edge") for i in range(60)])
        for status in chains:
            status["fallbacks"][0]["covers"]["zones"] = ["east"] if room_of(status["fallbacks"][0]) == "west" else []
        layout = rooms(ROOMS[:2])
        self.assertTrue(any(one["fallbacks"][0]["covers"]["zones"] for one in chains), layout)
        own, outside = self.spoil(chains)
        self.assertIn("overbooked", own)
        self.assertIn("and holds 1", outside)

    def test_a_standby_lies_in_another_room_while_that_has_space(self):
        specs = [chain(f"c{i}", protection="none", standby=True) for i in range(10)]
        layout = rooms(ROOMS[:2])
        # The way to the other room is much the longer.
        layout["nodes"] += [{"id": f"far-{i}", "kind": "switch"} for i in range(3)]
        stops = ["hub", "far-0", "far-1", "far-2", "west-door"]
        layout["links"] = [link for link in layout["links"] if link["id"] != "hub:west-door"]
        layout["links"] += [{"id": f"{a}:{b}", "a": a, "b": b, "mbps": 10_000} for a, b in zip(stops, stops[1:])]
        layout["links"] += [{"id": "second-fibre", "a": "hub", "b": "east-door", "mbps": 10_000}]
        layout["nodes"] += [{"id": "east-door2", "kind": "switch", "zone": "east"}]
        layout["links"] += [{"id": f"{a}:east-door2", "a": a, "b": "east-door2", "mbps": 10_000}
                            for a in ("hub", "east-1", "east-2")]
        chains = self.schedule(layout, specs)
        self.assertEqual([len({room_of(grant) for grant in one["grants"]}) for one in chains], [2] * 10)
        filling = [chain(f"w{i}", protection="none", on=["west-1", "west-2"]) for i in range(20)]
        status, = (one for one in self.schedule(layout, [*filling, specs[0]]) if one["id"] == "c0")
        self.assertEqual([room_of(grant) for grant in status["grants"]], ["east", "east"])

    def test_a_chain_is_protected_again_though_its_own_fallbacks_have_closed_the_ports(self):
        """N1624"""
        def node(name, zone, **fields):
            return {"id": name, "zone": zone, "jitter": "host", **fields}
        ring = {"sw-a": "shop", "sw-b": "shop", "sw-east": "east", "sw-west": "west"}
        ends = [(node(name, ring[to], kind="edge", lanes=1, labels=[name.split("-")[0]]), to)
                for name, to in (("io-1", "sw-a"), ("io-2", "sw-b"), ("gpu-1", "sw-east"), ("gpu-2", "sw-west"))]
        ends += [(node(name, "shop", kind="device", host=hosts), to) for name, hosts, to in (
            ("cam-1", ["io-1", "io-2"], "sw-a"), ("cam-2", ["io-1", "io-2"], "sw-a"),
            ("plc-1", ["io-2"], "sw-b"), ("plc-2", ["io-2", "io-1"], "sw-b"))]
        pairs = [*zip(ring, [*ring][1:] + ["sw-a"]), *((to, end["id"]) for end, to in ends)]
        layout = {"cycle_us": 100_000, "slot_us": 500, "clock_error_us": 500,
                  "jitter": {"host": {"table": [[12_000, 0]]}},
                  "nodes": [{"id": name, "zone": zone, "kind": "switch", "passive": True, "buffer_bytes": 4_000_000,
                             "port_buffer_bytes": 128_000} for name, zone in ring.items()] + [end for end, _ in ends],
                  "links": [{"id": f"{a}:{b}", "a": a, "b": b, "mbps": 100, "delay_us": 20, "other_bytes": 3084}
                            for a, b in pairs]}
        detect = {"program": "detect", "wcet_us": 3000, "out_bytes": 300, "needs": ["gpu"]}
        track = {**detect, "program": "track", "wcet_us": 2000, "state_bytes": 8}
        events = [{"at_ms": 0, "op": "put", "chain": {
            "id": name, "attached": True, "source": f"cam-{n}", "sink": f"plc-{n}", "bytes": 1000, "release_us": 0,
            "deadline_us": 300_000, "stages": stages, "protection": level}}
            for n, name, stages, level in ((1, "strip", [detect, track], "zone"), (2, "edge", [detect], "full"))]
        events += [{"at_ms": 1000, "op": "fail", "how": "kill", "links": ["sw-west:sw-a"]},
                   {"at_ms": 5000, "op": "restore", "links": ["sw-west:sw-a"]}]
        ledger = self.write("ledger.json", "")
        run_json("schedule", self.write("plant.json", layout),
                 self.write("events", "".join(json.dumps(event) + "\n" for event in events)), "--ledger", ledger)
        strip, = (one for one in json.loads(ledger.read_text())["chains"] if one["id"] == "strip")
        self.assertEqual((strip.get("protection_missing"), strip["exposed"]["zones"]), (None, ["shop"]))

    def test_a_loop_three_switches_from_its_server_keeps_within_a_watchdog(self):
        loop = chain("loop", protection="edge", survival_us=30_000, deadline_us=10_000)
        status, = self.schedule(rooms(), [loop])
        self.assertLessEqual(status["gap_us"], 30_000)
        # Pulses come only with a gap that needs them.
        self.assertEqual(status["grants"][0]["tick_us"], 10_000)
        status, = self.schedule(rooms(), [loop | {"survival_us": 10_000}])
        self.assertEqual((status["gap_us"], status["grants"][0]["tick_us"]), (10_000, 2_000))
        self.assertEqual(run_json("verify", self.plant, self.ledger)["protected"], 1)


class Live(harness.TestCase):
    def start_protected(self, layout, count=6):
        cluster = self.start(layout, metered=True)
        for index in range(count):
            cluster.put(chain(f"c{index}"), wait="running")
        self.wait_protected(cluster)
        wait_for(lambda: all(row["on_time"] > 20 for row in cluster.delivery().values()), "results")
        return cluster

    @staticmethod
    def wait_protected(cluster):
        def statuses():
            chains = cluster.get("/v1/ledger")["chains"]
            is_settled = all(one["state"] == "running" and not one.get("protection_missing") for one in chains)
            return is_settled and chains
        return wait_for(statuses, "protection")

    @staticmethod
    def agents_in(cluster, room):
        return [agent for agent in cluster.manifest["agents"] if agent["nodes"][0].startswith(room)]

    def test_a_room_goes_dark_while_no_controller_runs(self):
        for passive in (False, True):
            with self.subTest(passive=passive):
                cluster = self.start_protected(rooms(passive=passive))
                before = cluster.delivery()
                room = room_of(cluster.status("c0")["grants"][0])
                with stopped(cluster.manifest["controllers"]):
                    with stopped(self.agents_in(cluster, room)):
                        time.sleep(0.7)
                    time.sleep(0.2)
                after = wait_for(lambda: (rows := cluster.delivery()) and all(
                    rows[name]["cycles"] > row["cycles"] + 150 for name, row in before.items()) and rows)
                # Without the fallback it would be about 45, and its gap is at most 3. A test's host need not keep up.
                self.assertLess(max(row["cycles"] - row["on_time"] for row in after.values()),
                                max(10, 4 + cluster.stalls.cycles_added_to_gap()))
                cluster.down()

    def test_chains_are_protected_again_in_the_rooms_that_are_left(self):
        cluster = self.start_protected(rooms())
        room = room_of(cluster.status("c0")["grants"][0])
        for agent in self.agents_in(cluster, room):
            cluster.kill(agent)
        wait_for(lambda: all(room_of(grant) != room for status in self.wait_protected(cluster)
                             for grant in status["grants"] + status["fallbacks"]), "the room to be left")
        cluster.verify()

    def test_each_of_two_full_rooms_is_drained_once_protection_may_be_given_up(self):
        cluster = self.start(rooms(ROOMS[:2]), controllers=1, agents=1, traffic=0)
        for index in range(20):
            cluster.put(chain(f"c{index}"), wait="running")
        cluster.put(chain("too-many"), expect=409)
        no_drain = {"action": "cordon", "zones": ["east"], "give_up_protection": True}
        cluster.call("POST", "/v1/maintenance", no_drain, 400)
        for room, other in (ROOMS[:2], ROOMS[1::-1]):
            self.wait_protected(cluster)
            cluster.cli("drain", "--zone", room, "--dry-run", "--give-up-protection")
            stuck = cluster.cli_json("drain", "--zone", room, expect=3)["stuck"]
            self.assertEqual(["--give-up-protection" in one["message"] for one in stuck], [True] * 20)
            drained = cluster.cli_json("drain", "--zone", room, "--give-up-protection")
            self.assertEqual({(part["mode"], part["give_up_protection"]) for part in drained["parts"]},
                             {("draining", True)})
            for status in cluster.get("/v1/ledger")["chains"]:
                self.assertEqual((status["state"], status["protection_missing"]), ("running", True))
                self.assertEqual({room_of(one) for one in status["grants"] + status.get("fallbacks", [])}, {other})
            cluster.cli("uncordon", "--zone", room)
        self.wait_protected(cluster)
        cluster.verify()

    def test_what_if_and_explain_name_the_zones(self):
        cluster = self.start_protected(rooms(), 1)
        room = room_of(cluster.status("c0")["grants"][0])
        cluster.put(chain("bare", protection="edge", on=[f"{room}-1", f"{room}-2"]), wait="running")
        self.assertEqual(cluster.status("bare")["exposed"]["zones"], sorted([room, "shop"]))
        zones = {one["zone"]: one for one in cluster.cli_json("what-if", "--all")["zones"]}
        self.assertEqual((zones[room]["covered"], zones[room]["unavoidable"]), (["c0"], ["bare"]))
        self.assertEqual(sorted(zones), sorted([room, "shop"]))
        self.assertRegex(cluster.cli("what-if", "--all").stdout, rf"whole zone[^$]*{room} ")
        text = cluster.cli("explain", "c0").stdout
        self.assertIn(f"Fallback for zone {room}, node", text)
        self.assertIn("It would stop with the loss of: zone shop,", text)

    def test_a_refusal_names_the_zone(self):
        cluster = self.start(rooms(ROOMS[:2]))
        for server in ("west-1", "west-2"):
            cluster.put(chain(server, protection="none", wcet_us=9_500, on=[server]))
        refusal = cluster.put(chain("c"), expect=409)
        self.assertEqual((refusal["reason"], refusal["zone"]), ("no_room", "east"))
        cluster.cli("cordon", "west-1", "west-2")
        self.assertEqual(cluster.put(chain("c"), expect=409)["reason"], "path_unhealthy")

    def test_protection_follows_a_change_of_the_zones(self):
        layout = rooms()
        cluster = self.start_protected(layout, 1)
        status = cluster.status("c0")
        joined = {room_of(status["grants"][0]), room_of(status["fallbacks"][0])}
        for node in layout["nodes"]:
            node["zone"] = "cellar" if node["zone"] in joined else "floor" if node["zone"] == "shop" else node["zone"]
        cluster.cli("plant", "-f", self.write("joined.json", layout))
        cluster.plant_file.write_text(json.dumps(layout))
        status = wait_for(lambda: len((one := self.wait_protected(cluster)[0])["fallbacks"]) == 1 and one)
        self.assertEqual(status["fallbacks"][0]["covers"]["zones"], ["cellar"])
        self.assertEqual(status["exposed"]["zones"], ["floor"])
        self.assertLessEqual(cluster.delivery()["c0"]["longest_gap_cycles"], cluster.stalls.cycles_dropped())
        cluster.verify()
