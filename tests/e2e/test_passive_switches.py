"""Plants with passive switches and hosted devices are planned, checked from outside, and played packet by packet."""
import bisect
import copy
import json
import re
import sys
from pathlib import Path

import harness
from harness import run, run_json
from passive_plants import plant_and_scenario

ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "tests/faults"))
from check_ledger import faults_of  # noqa: E402

EXAMPLE = ROOT / "examples/passive"


def funnel(cameras=8, **switch):
    """Cameras that all send to one server through one passive switch."""
    ends = [{"id": f"cam{index}", "kind": "device", "stall": "host"} for index in range(cameras)]
    ends += [{"id": "server", "kind": "edge", "lanes": 16}, {"id": "plc", "kind": "device"}]
    return {"cycle_us": 10_000, "slot_us": 125, "jitter": {"host": {"table": [[0, 0.5], [500, 0]]}},
            "nodes": [{"id": "sw", "kind": "switch", "passive": True, "buffer_bytes": 1_000_000, **switch}, *ends],
            "links": [{"id": end["id"], "a": end["id"], "b": "sw", "mbps": 1000} for end in ends]}


def branches(cameras):
    """Three lines of two switches meet in a root, whose two trunks lead to a server. Each port has 1 MB."""
    plant = funnel(cameras)
    plant["nodes"][-2]["lanes"] = 64
    trunks = [("root", "sw", 10_000), ("root", "sw", 10_000)]
    for line in "abc":
        trunks += [(f"{line}0", "root", 10_000), (f"{line}1", f"{line}0", 5_000)]
    places = ["a1", "b1", "c1", "a0", "b0", "c0"]
    memory = {"kind": "switch", "passive": True, "buffer_bytes": 32_000_000, "port_buffer_bytes": 1_000_000}
    plant["nodes"] += [{"id": name, **memory} for name in ("root", *places)]
    plant["nodes"][0] |= memory
    for index, link in enumerate(plant["links"][:cameras]):
        link["b"] = places[index % len(places)]
    plant["links"][-2]["mbps"] = 100_000
    plant["links"] += [{"id": f"t{index}", "a": a, "b": b, "mbps": mbps} for index, (a, b, mbps) in enumerate(trunks)]
    return plant


def racks(buffer_bytes):
    """16 cells of 4 cameras reach 4 racks through one switch, whose ports share that memory."""
    plant = funnel(64, buffer_bytes=buffer_bytes)
    plant["nodes"][-2:-1] = [{"id": f"server{index}", "kind": "edge", "lanes": 4} for index in range(4)]
    plant["nodes"] += [{"id": f"{kind}{index}", "kind": "switch", "passive": True, "buffer_bytes": 32_000_000}
                       for kind, count in (("cell", 16), ("rack", 4)) for index in range(count)]
    for index, link in enumerate(plant["links"][:64]):
        link["b"] = f"cell{index % 16}"
    cables = [(f"cell{index}", "sw", 1_000) for index in range(16)]
    cables += [(f"rack{index}", end, 5_000) for index in range(4) for end in ("sw", f"server{index}")]
    plant["links"][-2:-1] = [{"id": a + b, "a": a, "b": b, "mbps": mbps} for a, b, mbps in cables]
    return plant


def camera(index, size=100_000, **fields):
    return {"id": f"c{index}", "source": f"cam{index}", "sink": "plc", "bytes": size, "deadline_us": 30_000,
            "release_us": 0, "stages": [{"wcet_us": 500, "out_bytes": 64}], **fields}


def segments(status):
    return [hop for grant in status["grants"] + status.get("fallbacks", []) for hop in grant["hops"] if "links" in hop]


class Planned(harness.TestCase):
    def plan(self, plant, chains):
        """Schedules them, checks the ledger in both ways, and gives the report."""
        self.plant, self.files = plant, (self.write("plant.json", plant), self.folder / "ledger.json")
        report = run_json("schedule", self.files[0], self.write("chains.json", chains), "--ledger", self.files[1])
        self.ledger = json.loads(self.files[1].read_text())
        self.assertEqual(run_json("verify", *self.files, expect=None)["faults"], [])
        self.assertEqual(list(faults_of(plant, self.ledger)), [])
        return report

    def simulate(self, *options):
        return run_json("simulate", *self.files, "--cycles", 200, "--threads", 1, *options)

    def late_chains(self, *options):
        return [chain["id"] for chain in self.simulate(*options)["chains"] if chain["on_time"] < chain["cycles"]]

    def assert_both_checks_fail(self, plant, ledger, words):
        self.files = self.write("other-plant.json", plant), self.write("other-ledger.json", ledger)
        self.assertIn(words, " ".join(run_json("verify", *self.files, expect=1)["faults"]))
        self.assertTrue(list(faults_of(plant, ledger)), words)


class OutsideChecker(Planned):
    """It and `verify` begin to accept a ledger at the same limit."""

    def assert_same_limit(self, node, field, limits):
        def plant_with(limit):
            return self.plant | {"nodes": [one | {field: limit} if one["id"] == node else one
                                           for one in self.plant["nodes"]]}

        def is_verified(limit):
            plant = self.write("other-plant.json", plant_with(limit))
            return not run_json("verify", plant, self.files[1], expect=None)["faults"]

        least = limits[bisect.bisect_left(limits, True, key=is_verified)]
        self.assertEqual(list(faults_of(plant_with(least), self.ledger)), [])
        self.assertTrue(list(faults_of(plant_with(least - 2), self.ledger)))  # a frame rate can put them 1 Mbit/s apart

    def test_the_memory_of_a_port_with_whole_frames(self):
        chains = [camera(index, 7_000, deadline_us=20_000) for index in range(40)]
        self.plan(funnel(cameras=40, port_buffer_bytes=68_000), chains)
        self.assert_same_limit("sw", "port_buffer_bytes", range(50_000, 68_001))

    def test_the_load_of_an_agent(self):
        chain = camera(0, attached=True, stages=[{"wcet_us": 500, "out_bytes": 64, "program": "detect"}])
        del chain["release_us"]
        for pace in ({}, {"rate_hz": 24}, {"rate_hz": 30}, {"rate_hz": 60}):
            for size in (1_000, 100_000):
                with self.subTest(size=size, **pace):
                    self.plan(funnel() | {"hyperperiod_us": 100_000}, [chain | pace | {"bytes": size}])
                    self.assert_same_limit("server", "carry_mbps", range(1, 2_501))


class Queues(Planned):
    def test_a_port_that_is_too_small_for_some_servers_bursts_leaves_the_chain_another_server(self):
        """N1630"""
        plant = funnel(cameras=1, port_buffer_bytes=10_000)
        next(node for node in plant["nodes"] if node["id"] == "server")["labels"] = ["scarce"]
        next(link for link in plant["links"] if "plc" in (link["a"], link["b"]))["mbps"] = 100
        for name in (f"bursty{index}" for index in range(6)):
            plant["nodes"].append({"id": name, "kind": "edge", "lanes": 1, "send_window_us": 5000})
            plant["links"].append({"id": name + "-link", "a": name, "b": plant["nodes"][0]["id"], "mbps": 1000})
        spec = camera(0, 128, deadline_us=40_000, stages=[{"wcet_us": 1000, "out_bytes": 24_000}])
        self.assertEqual(self.plan(plant, [spec])["refusals"], [])

    def test_a_devices_host_is_no_proof_that_a_standby_is_impossible(self):
        """N1631"""
        switches = {"s0": 32_000, "s1": 1_500_000, "s2": 32_000, "s3": 60_000}
        links = [("s0", "s1", 1000, {}), ("s1", "s2", 10_000, {"jitter": "tab"}), ("s1", "s3", 10, {}),
                 ("s1", "s3", 1000, {"jitter": "fw"}), ("s0", "s3", 10, {}), ("s2", "s3", 1000, {}),
                 ("s3", "e0", 10_000, {"jitter": "fw"}), ("s0", "e1", 100, {"jitter": "tab"}),
                 ("s3", "e1", 10, {"delay_us": 700, "reservable": 0.3, "other_bytes": 0}),
                 ("s1", "e2", 33.3, {"delay_us": 50}), ("s2", "e2", 1000, {"reservable": 0.75}),
                 ("d1", "s3", 100, {}), ("d5", "s2", 1000, {})]
        plant = {"cycle_us": 20_000, "slot_us": 50, "mtu": 4000,
                 "jitter": {"fw": {"table": [[10, 0]]}, "tab": {"table": [[50, 0.5], [400, 0.01], [500, 0]]}},
                 "nodes": [*({"id": name, "kind": "switch", "passive": True, "buffer_bytes": size}
                             for name, size in switches.items()),
                           {"id": "e0", "kind": "edge", "lanes": 4},
                           {"id": "e1", "kind": "edge", "lanes": 1, "jitter": "fw"},
                           {"id": "e2", "kind": "edge", "lanes": 1, "labels": ["gpu"]},
                           {"id": "d1", "kind": "device"}, {"id": "d5", "kind": "device", "host": ["e0"]}],
                 "links": [{"id": f"l{index}", "a": a, "b": b, "mbps": mbps, **more}
                           for index, (a, b, mbps, more) in enumerate(links)]}
        spec = {"id": "x", "attached": True, "standby": True, "sources": [{"node": "d1", "bytes": 24_000}],
                "sinks": [{"node": "d1"}, {"node": "d5", "deadline_us": 15_000}],
                "stages": [{"wcet_us": [900], "out_bytes": 1500, "program": "b2"},
                           {"wcet_us": [2000], "out_bytes": 512, "program": "b1", "wcet_us_on": {"gpu": 200}},
                           {"wcet_us": [2000], "out_bytes": 0, "program": "b1"},
                           {"wcet_us": 500, "out_bytes": 512, "program": "p"}]}
        self.assertEqual(self.plan(plant, [{**spec, "deadline_us": 18_000}])["refusals"], [])
        self.assertNotIn("impossible", self.plan(plant, [{**spec, "deadline_us": 20_000}])["refused_by_reason"])

    def test_paced_senders_lose_nothing_where_unpaced_ones_do(self):
        self.plan(funnel(port_buffer_bytes=64_000), [camera(index) for index in range(8)])

        def is_verified(allowance_us):
            for status in self.ledger["chains"]:
                segments(status)[0]["queue_us"] = allowance_us
            self.write("ledger.json", self.ledger)
            return not run_json("verify", *self.files, expect=None)["faults"]

        # The planner's allowances have headroom, so the stays are held against the least that the proof takes.
        given = min(segments(status)[0]["queue_us"] for status in self.ledger["chains"])
        self.assertTrue(is_verified(bisect.bisect_left(range(given), True, lo=1, key=is_verified)))
        packets = self.simulate()["packets"]
        self.assertEqual((packets["sent"], packets["dropped"], self.late_chains()), (200 * 8 * 68, 0, []))
        self.assertTrue(0.4 < packets["longest_stay"] <= 1, packets)
        self.assertGreater(self.simulate("--unpaced")["packets"]["dropped"], packets["sent"] / 2)

    def test_a_sender_that_stalls_or_has_a_wrong_clock_harms_only_its_own_chain(self):
        self.plan(funnel(port_buffer_bytes=64_000), [camera(index) for index in range(8)])
        self.plant["jitter"]["frozen"] = {"table": [[0, 0.5], [6_000, 0]]}
        self.plant["nodes"][1]["stall"] = "frozen"
        self.write("plant.json", self.plant)
        self.assertEqual(self.late_chains("--skew", "cam1=-7000"), ["c0", "c1"])
        self.assertEqual(self.simulate("--skew", "cam1=-7000")["packets"]["dropped"], 0)

    def test_an_overbooked_memory_is_found_and_loses_packets(self):
        self.plan(funnel(), [camera(index) for index in range(8)])
        for field in ("port_buffer_bytes", "buffer_bytes"):
            self.assert_both_checks_fail(funnel(**{field: 16_000}), self.ledger, field)
            self.assertGreater(self.simulate()["packets"]["dropped"], 0)

    def test_a_spoilt_segment_is_found(self):
        self.plan(funnel(), [camera(index) for index in range(8)])
        (first, count, rate), = segments(self.ledger["chains"][0])[0]["runs"]
        for change, words in (({"runs": [[first, count, 12_000]]}, "are reservable"),
                              ({"runs": [[first, count - 1, rate]]}, "it may miss"),
                              ({"runs": [[first, count + 1, rate]]}, "no time to rest"),
                              ({"queue_us": [30_000, 30_000]}, "it may miss"),
                              ({"queue_us": 60_000}, "it may miss"),
                              ({"queue_us": 220}, "than the 220 us that their proof allows"),
                              ({"queue_us": [200, 20]}, "allows for only 20")):
            ledger = copy.deepcopy(self.ledger)
            segments(ledger["chains"][0])[0].update(change)
            self.assert_both_checks_fail(self.plant, ledger, words)
        self.assertGreater(self.simulate()["packets"]["longest_stay"], 1)

    def test_a_refusal_names_what_ran_out(self):
        for switch, size, words in (({"port_buffer_bytes": 20_000}, 100_000, "the port_buffer_bytes of sw is 20000"),
                                    ({"buffer_bytes": 24_000}, 100_000, "its buffer_bytes is 24000"),
                                    ({}, 300_000, "link server from sw to server")):
            refusal = self.plan(funnel(**switch), [camera(index, size) for index in range(8)])["refusals"][-1]
            self.assertEqual(refusal["reason"], "no_room")
            self.assertIn(words, refusal["message"])

    def test_slow_pacers_are_booked_by_whole_frames(self):
        # By their bursts and rates, these would need 40 frames and over 15,000 bytes more.
        chains = [camera(index, 7_000, deadline_us=20_000) for index in range(40)]
        self.assertEqual(self.plan(funnel(cameras=40, port_buffer_bytes=68_000), chains)["refusals"], [])
        self.assertEqual((self.simulate()["packets"]["dropped"], self.late_chains()), (0, []))
        self.write("plant.json", funnel(cameras=40, port_buffer_bytes=56_000))
        self.assertGreater(self.simulate()["packets"]["dropped"], 0)

    def test_a_root_where_branches_meet_is_filled_to_most_of_its_rate(self):
        # These take three quarters of the root's two trunks.
        chains = [camera(index, 180_000, release_us=125 * (index % 80)) for index in range(96)]
        self.assertEqual(self.plan(branches(96), chains)["refusals"], [])
        self.assertEqual(self.simulate()["packets"]["dropped"], 0)

    def test_a_chain_that_barely_fits_one_port_leaves_the_later_ones_open(self):
        chains = [camera(index, 260_000, release_us=125 * (index % 80)) for index in range(96)]
        refusals = self.plan(branches(96), chains)["refusals"]
        self.assertTrue(refusals)
        self.assertEqual([refusal for refusal in refusals if "proof allow" in refusal["message"]], [])

    def test_routes_spare_a_memory_that_ports_share(self):
        chains = [camera(index, 200_000, release_us=125 * index) for index in range(64)]
        self.assertEqual(self.plan(racks(110_000), chains)["refusals"], [])
        self.assertEqual(self.simulate()["packets"]["dropped"], 0)

    def test_slow_inputs_need_little_memory_in_a_fast_port(self):
        plant = funnel(port_buffer_bytes=16_000)
        plant["links"][-2]["mbps"] = 10_000
        self.assertEqual(self.plan(plant, [camera(index, 1_000_000) for index in range(8)])["chains"], 8)
        self.assertEqual(self.late_chains(), [])

    def test_random_plants_keep_every_rule_and_every_bound(self):
        held = 0
        for seed in [*range(8), 20]:  # the last one mends a protected graph that has hosted ends
            with self.subTest(seed=seed):
                held += self.plan(*plant_and_scenario(seed))["chains"]
                self.assertNotIn("displaced", [status["state"] for status in self.ledger["chains"]])
                played = self.simulate()
                self.assertLessEqual(played["packets"]["longest_stay"], 1)
                self.assertEqual(sum(chain["missed"]["lost"] for chain in played["chains"]), 0)
                self.assertLessEqual(sum(chain["missed"]["jitter"] for chain in played["chains"]), 4)
        self.assertGreater(held, 100)


def loops(count, **fields):
    """Sensors and PLCs on one switch, and their host behind a fast trunk. Gives the plant and a loop for each pair."""
    devices = [f"{kind}{index}" for index in range(count) for kind in ("sensor", "plc")]
    plant = {"cycle_us": 10_000, "slot_us": 100, **fields,
             "nodes": [*({"id": name, "kind": "switch", "passive": True, "buffer_bytes": 32_000_000}
                         for name in ("cell", "rack")),
                       {"id": "server", "kind": "edge", "lanes": 8},
                       *({"id": name, "kind": "device", "host": ["server"]} for name in devices)],
             "links": [{"id": "trunk", "a": "cell", "b": "rack", "mbps": 10_000},
                       {"id": "card", "a": "rack", "b": "server", "mbps": 10_000},
                       *({"id": name, "a": "cell", "b": name, "mbps": 100} for name in devices)]}
    return plant, [{"id": f"loop{index}", "source": f"sensor{index}", "sink": f"plc{index}", "bytes": 400,
                    "deadline_us": 10_000, "stages": [{"wcet_us": 200, "out_bytes": 400}]} for index in range(count)]


class Allowances(Planned):
    def plan_in_turn(self, plant, chains):
        return self.plan(plant, [{"at_ms": index, "op": "put", "chain": chain} for index, chain in enumerate(chains)])

    def test_n2201_a_tight_loop_closes_no_idle_link(self):
        plant, chains = loops(8)
        chains[0]["deadline_us"] = 800
        for order in chains, chains[::-1]:
            self.assertEqual(self.plan_in_turn(plant, order)["chains"], 8)

    def test_n2202_a_card_with_many_foreign_bytes_takes_many_chains(self):
        plant, chains = loops(30)
        plant["links"][1]["other_bytes"] = 500_000
        self.assertEqual(self.plan_in_turn(plant, [chain | {"bytes": 20_000} for chain in chains])["chains"], 30)

    def test_n2207_chains_with_time_to_spare_close_no_slow_trunk(self):
        for mbps, size in (100, 6_000), (50, 1_000):
            plant = funnel(cameras=60) | {"hyperperiod_us": 100_000}
            plant["nodes"].append({"id": "far", "kind": "switch", "passive": True, "buffer_bytes": 1_000_000})
            plant["links"][-2]["b"] = "far"
            plant["links"].append({"id": "trunk", "a": "sw", "b": "far", "mbps": mbps})
            chains = [camera(index, size, period_us=100_000, deadline_us=200_000) for index in range(60)]
            self.assertEqual(self.plan_in_turn(plant, chains)["refusals"], [])

    def test_a_large_plant_refuses_a_chain_that_would_leave_its_ports_no_headroom(self):
        plant, chains = loops(40)
        tight = chains[0] | {"deadline_us": 2_000}
        refusal, = self.plan(plant, [tight])["refusals"]
        self.assertIn("would close their ports", refusal["message"])
        self.assertIn("small_dscp", refusal["message"])
        offer_us = int(re.findall(r"on offer is (\d+) us", refusal["message"])[0])
        self.assertEqual(self.plan(plant, [tight | {"deadline_us": offer_us}])["chains"], 1)
        plant, _ = loops(40, small_dscp=48, small_pcp=6)
        plant["nodes"] = [node | {"class": "small"} if "host" in node else node for node in plant["nodes"]]
        self.assertEqual(self.plan(plant, [tight | {"deadline_us": 2_500}])["chains"], 1)
        self.assertEqual({hop.get("class") for hop in segments(self.ledger["chains"][0])}, {"small"})

    def test_a_chain_in_the_way_is_named_and_gets_a_new_allowance_to_make_room(self):
        plant = funnel()
        plant["nodes"] = [node | {"host": "server"} if "stall" in node else node for node in plant["nodes"]]
        self.plan(plant, [camera(0)])
        old, = self.ledger["chains"]
        segments(old)[0]["queue_us"] = [100, 60]  # as release 0.6.0 wrote it, and too short for another camera
        cluster = self.start(plant, controllers=1, agents=1)
        cluster.cli("apply", "-f", self.write("old.json", {"chains": [old]}))
        self.assertEqual(segments(cluster.wait_state("c0", "running")), segments(old))
        refusal = cluster.put(camera(1), expect=409, dry_run="true")
        self.assertEqual(refusal["chains"], ["c0"])
        self.assertIn("the chain in the way is c0; it would fit with make_room", refusal["message"])
        cluster.put(camera(1), make_room="true")
        cluster.wait_state("c1", "running")
        self.assertEqual({type(hop["queue_us"]) for hop in segments(cluster.status("c0"))}, {int})
        self.assertEqual(cluster.delivery()["c0"]["missed"]["no_grant"], 0)
        cluster.verify()


class HostedCamera(Planned):
    def plan_example(self, *events, **fields):
        chain = {"id": "inspect", "source": "cam-1", "sink": "plc-1", "bytes": 5_000_000, "period_us": 100_000,
                 "deadline_us": 80_000, "stages": [{"program": "model", "wcet_us": 5_000, "out_bytes": 128}], **fields}
        return self.plan(run_json("validate", EXAMPLE / "plant.yaml"),
                         [{"at_ms": 0, "op": "put", "chain": chain}, *({"at_ms": 1, **event} for event in events)])

    def test_a_picture_crosses_all_links_at_once(self):
        self.assertEqual(self.plan_example(deadline_us=60_000)["chains"], 1)
        self.assertEqual(self.plan_example(deadline_us=45_000)["refused_by_reason"], {"impossible": 1})

    def test_n1579_a_real_picture_has_time_for_a_pause_after_its_leader_and_before_its_trailer(self):
        packets = 8
        self.plan_example(bytes=packets * 1500, attached=True)
        [(_, slots, rate)] = self.ledger["chains"][0]["grants"][0]["hops"][0]["runs"]
        self.assertGreaterEqual(slots * rate, (packets + 1) * 1542)

    def test_it_sends_once_for_a_standby_and_without_the_agents_headers(self):
        # Two copies would not fit its cable.
        self.plan_example(bytes=7_000_000, deadline_us=300_000, standby=True, attached=True)
        first, standby = (grant["hops"] for grant in self.ledger["chains"][0]["grants"])
        self.assertEqual(first[0], standby[0])
        self.assertLess(1.1 * first[0]["runs"][0][2], max(first, standby, key=len)[1]["runs"][0][2])
        self.assertEqual(self.late_chains(), [])

    def test_a_standby_has_risk_left_for_a_longer_way_than_its_twins(self):
        plant = run_json("validate", EXAMPLE / "plant.yaml")
        plant["jitter"]["server"] = {"exponential_p99_us": 2_000}
        plant["nodes"][-2]["jitter"] = "server"
        chain = camera(0, source="cam-1", sink="plc-1", period_us=100_000, deadline_us=400_000, standby=True)
        self.assertEqual(self.plan(plant, [chain])["refusals"], [])

    def test_a_repair_takes_it_to_its_other_host_or_round_the_ring(self):
        self.plan_example()
        links = segments(self.ledger["chains"][0])[0]["links"]
        for link in links[1:]:
            self.assertEqual(self.plan_example({"op": "fail", "how": "kill", "links": [link]})["replaced"], 1)
            self.assertNotIn(link, segments(self.ledger["chains"][0])[0]["links"])

    def test_its_stretch_is_exposed(self):
        self.plan_example(protection="full", deadline_us=300_000)
        status = self.ledger["chains"][0]
        self.assertEqual(set(status["exposed"]["links"]), {*segments(status)[0]["links"], "l2"})

    def test_the_manual_shows_what_the_commands_print(self):
        ledger, manual = self.folder / "ledger.json", (ROOT / "docs/switches.md").read_text()
        run("schedule", EXAMPLE / "plant.yaml", EXAMPLE / "chain.yaml", "--ledger", ledger)
        explained = run("explain", "inspect", "--plant", EXAMPLE / "plant.yaml", "--ledger", ledger).stdout
        self.assertIn("with a packet delay of", explained)
        self.assertIn(explained, manual)

    def test_n1421_the_rate_that_a_sink_is_told_to_keep_is_not_rounded_to_a_tenth(self):
        self.plan_example()
        command = "explain", "inspect", "--plant", self.files[0], "--ledger", self.files[1]
        shown = re.findall(r"paced at (\S+) Mbit/s", run(*command).stdout)
        booked = re.findall(r'"mbps": ([\d.]+)', json.dumps(run_json(*command)))
        self.assertLess(float(booked[-1]), 1)
        self.assertEqual(shown, booked)


class Fallbacks(Planned):
    def test_one_takes_over_the_pacer_and_loses_no_more_than_its_gap(self):
        plant = funnel(cameras=1)
        plant["nodes"].append({"id": "spare", "kind": "edge", "lanes": 1})
        plant["links"].append({"id": "spare", "a": "spare", "b": "sw", "mbps": 1000})
        # Twice this rate would not fit the camera's cable.
        put = {"at_ms": 0, "op": "put", "chain": camera(0, 800_000, protection="edge")}
        self.plan(plant, [put])
        status = self.ledger["chains"][0]
        node, = harness.edge_nodes(status)
        played = self.simulate("--fail", node)
        self.assertTrue(0 < 200 - played["chains"][0]["on_time"] <= status["gap_us"] / 10_000, played)
        self.assertLessEqual(played["packets"]["longest_stay"], 1)
        failure = {"at_ms": 1, "op": "fail", "how": "kill", "nodes": [node]}
        self.assertEqual(self.plan(plant, [put, failure])["chains"], 1)

    def test_one_does_not_double_its_rate_to_share_a_reserve(self):
        plant = funnel(cameras=2) | {"hyperperiod_us": 100_000}
        plant["nodes"][-2]["lanes"] = 1
        for node in ("second", "spare"):
            plant["nodes"].append({"id": node, "kind": "edge", "lanes": 1})
            plant["links"].append({"id": node, "a": node, "b": "sw", "mbps": 1000})
        self.plan(plant, [camera(index, 1_000_000, period_us=100_000, deadline_us=deadline_us, protection="edge",
                                 stages=[{"wcet_us": 5_000, "out_bytes": 64, "on": [node, "spare"]}])
                          for index, (deadline_us, node) in enumerate(((45_000, "server"), (90_000, "second")))])
        own, fallback = (hop["runs"][0][2] for hop in segments(self.ledger["chains"][1]) if hop["from"] == "cam1")
        self.assertLess(fallback, 1.5 * own)

    def test_those_that_start_together_do_not_stop_each_other(self):
        for seed in (34, 35):
            plant, events = plant_and_scenario(seed)
            self.plan(plant, events[:40])
            statuses = {status["id"]: status for status in self.ledger["chains"] if status.get("fallbacks")}
            links = {link for one in statuses.values() for way in one["fallbacks"] for link in way["covers"]["links"]}
            self.assertTrue(links)
            for link in sorted(links):
                for chain in self.simulate("--fail", link)["chains"]:
                    if chain["id"] in statuses and link not in statuses[chain["id"]]["exposed"]["links"]:
                        self.assertLessEqual(200 - chain["on_time"], statuses[chain["id"]]["gap_us"] / 5_000, link)


class Clusters(harness.TestCase):
    def test_a_running_one_answers_questions_about_such_a_plant(self):
        cluster, plant = self.start(controllers=1), harness.plant()
        cluster.put(harness.chain("c"))
        for node in plant["nodes"][:3]:
            node |= {"passive": True, "buffer_bytes": 128_000}
        path = self.write("passive.json", plant)
        self.assertEqual(cluster.call("PUT", "/v1/plant", plant, expect=409)["chains"], ["c"])
        self.assertEqual(cluster.cli_json("plan", "--plant", path, expect=None)["moved"], ["c"])
        self.assertGreater(cluster.cli_json("capacity", "c", "--plant", path)["copies"], 20)
        self.assertEqual(cluster.cli("what-if", "sw-1", "--plant", path).returncode, 0)
        self.assertIn("revoked", cluster.cli("what-if", "cell", "--plant", path, expect=None).stdout)
