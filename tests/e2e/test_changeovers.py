"""Changeovers that are planned as a whole, making room, rebalancing, and what a refusal says."""
import json
import threading

import harness


def job(name, wcet_us, **fields):
    return harness.chain(name, wcet_us, **{"deadline_us": 40_000, **fields})


def put(spec):
    return {"at_ms": 0, "op": "put", "chain": spec}


class Offline(harness.TestCase):
    def schedule(self, plant, events, *options):
        files = self.write("plant.json", plant), self.write("scenario.jsonl", "\n".join(map(json.dumps, events)))
        report = harness.run_json("schedule", *files, "--ledger", self.folder / "ledger.json", *options)
        harness.run("verify", files[0], self.folder / "ledger.json")
        return report

    def test_a_higher_priority_comes_first(self):
        events = [put(job("low-1", 5000, priority=0)), put(job("low-2", 5000, priority=0)), put(job("high", 9000))]
        for options, refused in (((), ["high"]), (("--together",), ["low-1", "low-2"])):
            report = self.schedule(harness.plant(edges=1, lanes=1), events, *options)
            self.assertEqual([refusal["id"] for refusal in report["refusals"]], refused)

    def test_a_low_priority_goes_first_if_all_then_fit(self):
        events = [put(job(f"free-{n}", 6000, priority=9)) for n in (1, 2)]
        for node in ("edge-1", "edge-2", "edge-3"):
            bound = put(job("bound", 6000, on=[node], priority=0))
            self.assertEqual(self.schedule(harness.plant(lanes=1), [*events, bound], "--together")["refused"], 0)

    def test_too_much_admits_no_fewer_together(self):
        events = [put(job(f"small-{n}", 2000)) for n in range(5)] + [put(job("large", 9000))]
        self.assertEqual(self.schedule(harness.plant(edges=1, lanes=1), events, "--together")["admitted"], 5)

    def test_a_slow_stream_is_moved_for_a_quick_one(self):
        def stream(name, period_us, **fields):
            return put({"id": name, "source": "cam", "sink": "plc", "deadline_us": 60, "bytes": 1458,
                        "period_us": period_us, **fields})
        plant = {"name": "line", "cycle_us": 400, "slot_us": 1,
                 "nodes": [{"id": "sw", "kind": "switch"}, *({"id": end, "kind": "device"} for end in ("cam", "plc"))],
                 "links": [{"id": f"to-{end}", "a": "sw", "b": end, "mbps": 1000} for end in ("cam", "plc")]}
        # Each is spread out by its phase, which an edit then leaves to the scheduler.
        events = [stream(f"slow-{n}", 400, release_us=13 * n) for n in range(8)]
        events += [stream(f"slow-{n}", 400) for n in range(8)] + [stream("quick", 100)]
        self.assertIn("would fit with make_room", self.schedule(plant, events)["refusals"][0]["message"])
        report = self.schedule(plant, events, "--make-room")
        self.assertEqual(report["refused"], 0)
        self.assertIn(report["moved_to_make_room"], (1, 2))

    def test_a_program_is_moved_off_the_memory_that_is_wanted(self):
        def model(name, **fields):
            spec = job(name, 1000, **fields)
            spec["stages"][0]["memory_mb"] = 3000
            return put(spec)
        plant = harness.plant(edges=2)
        for node in plant["nodes"]:
            node.update({"memory_mb": 4000} if node["kind"] == "edge" else {})
        events = [model("first", on=["edge-1"]), model("first"), model("bound", on=["edge-1"])]
        self.assertEqual(self.schedule(plant, events)["refused"], 1)
        self.assertEqual(self.schedule(plant, events, "--make-room")["refused"], 0)


class Live(harness.TestCase):
    def with_holes(self, **options):
        """One lane, of which two jobs leave two quarters free."""
        cluster = self.start(harness.plant(edges=1, lanes=1), metered=True, **options)
        for n in range(4):
            cluster.put(job(f"s{n}", 2500), wait="running")
        starts = {n: next(hop["runs"][0][0] for hop in cluster.status(f"s{n}")["grants"][0]["hops"] if "node" in hop)
                  for n in range(4)}
        order = [f"s{n}" for n in sorted(starts, key=lambda n: starts[n] % 80)]
        cluster.cli("retire", *order[::2])
        harness.wait_for(lambda: not any(cluster.status(name)["grants"] for name in order[::2]), "the holes")
        return cluster, sorted(order[1::2])

    def assert_lost_nothing(self, cluster, names):
        before = cluster.delivery()
        harness.wait_for(lambda: all(cluster.delivery().get(name, {"on_time": 0})["on_time"]
                                     >= before.get(name, {"on_time": 0})["on_time"] + 60 for name in names), "frames")
        for name in names:
            self.assert_none_lost(cluster, cluster.delivery()[name])
        cluster.verify()

    def test_room_is_made_only_when_asked_for(self):
        cluster, small = self.with_holes(agents=1)
        file = self.write("big.json", job("big", 5000))
        refusal = cluster.put(job("big", 5000), expect=409, dry_run="true")
        self.assertEqual((refusal["chains"], refusal["make_room_helps"]), (small, True))
        self.assertNotIn("make_room_helps", cluster.put(job("huge", 6000), expect=409, dry_run="true"))
        for how in ([], ["--atomic"]):
            refused = cluster.cli("apply", "-f", file, *how, expect=3)
            self.assertIn("would fit with", refused.stdout + refused.stderr)
        harness.wait_for(lambda: cluster.put(job("big", 5000), expect=409).get("chains") == small, "advice in time")
        revision = cluster.get("/v1/ledger")["revision"]
        cluster.put(job("huge", 6000), expect=409, make_room="true")
        planned = cluster.cli_json("plan", "-f", file, "--make-room", expect=1)
        self.assertEqual(cluster.get("/v1/ledger")["revision"], revision)

        applied = cluster.cli_json("apply", "-f", file, "--make-room")
        self.assertEqual((applied["results"][0]["state"], len(applied["moved"])), ("running", 1))
        self.assertEqual(applied["moved"], planned["moved"])
        self.assert_lost_nothing(cluster, small)

    def test_a_moved_chain_takes_the_place_of_another(self):
        cluster = self.start(harness.plant(edges=3, lanes=1), metered=True)
        for name, wcet_us, node in (("middle", 5000, "edge-1"), ("small", 3000, "edge-2"),
                                    ("fixed-2", 4500, "edge-2"), ("fixed-3", 6500, "edge-3")):
            cluster.put(job(name, wcet_us, on=[node]), wait="running")
        for name, wcet_us in (("middle", 5000), ("small", 3000)):
            cluster.put(job(name, wcet_us))
        self.assertEqual(cluster.put(job("big", 8000), make_room="true", wait="running")["moved"], ["middle", "small"])
        self.assert_lost_nothing(cluster, ["middle", "small"])

    def test_no_other_controller_gives_the_room_away(self):
        cluster, small = self.with_holes()
        for name in small:  # a long deadline makes the move slow
            cluster.put(job(name, 2500, deadline_us=1_000_000))
        replies = []
        asker = threading.Thread(
            target=lambda: replies.append(cluster.request("PUT", "/v1/chains/big?make_room=true", job("big", 5000))))
        asker.start()
        harness.wait_for(lambda: any(len(cluster.status(name)["grants"]) == 2 for name in small), "the move")
        while asker.is_alive():
            self.assertEqual(cluster.request("PUT", "/v1/chains/thief", job("thief", 1000), controller=1).status, 409)
        self.assertEqual((replies[0].status, len(replies[0].body["moved"])), (200, 1))

    def test_a_chain_in_its_own_way_is_told_of_interrupt(self):
        cluster = self.start(harness.plant(edges=1, lanes=1, hyperperiod_us=20_000))
        cluster.put(job("only", 6000), wait="running")
        slower = job("only", 12_000, period_us=20_000)
        refusal = cluster.put(slower, expect=409, dry_run="true")
        self.assertEqual((refusal["chains"], refusal["interrupt_helps"]), (["only"], True))
        self.assertIn("held by this chain itself", refusal["message"])
        cluster.put(slower, interrupt="true")

    def test_rebalance_closes_holes(self):
        cluster, small = self.with_holes()
        planned = cluster.cli_json("rebalance", "--dry-run", expect=1)
        self.assertEqual(cluster.cli_json("rebalance")["moved"], planned["moved"])
        self.assertEqual(cluster.cli_json("rebalance")["moved"], [])
        cluster.put(job("big", 5000))
        self.assert_lost_nothing(cluster, small)

    def test_rebalance_gives_its_first_answer_for_a_key(self):
        cluster, _ = self.with_holes(agents=1)

        def rebalance(key, controller=0):
            return cluster.request("POST", "/v1/rebalance", controller=controller, headers={"Idempotency-Key": key})
        first = rebalance("once").body
        self.assertTrue(first["moved"])
        cluster.put(job("early", 1000), wait="running")
        cluster.put(job("late", 1000), wait="running")
        cluster.cli("retire", "early")
        harness.wait_for(lambda: cluster.cli_json("rebalance", "--dry-run", expect=None)["moved"], "a new hole")
        late = cluster.status("late")
        self.assertEqual(rebalance("once", controller=1).body, first)
        self.assertEqual(cluster.status("late"), late)
        self.assertTrue(rebalance("twice").body["moved"])

    def test_rebalance_uses_idle_nodes_and_a_plant_change_leaves_them(self):
        plant = harness.plant(edges=2)
        cluster = self.start(plant, agents=1, metered=True)
        names = [f"c{n}" for n in range(8)]
        cluster.cli("cordon", "edge-2")
        cluster.cli("apply", "-f", self.write("chains.json", [job(name, 2000) for name in names]))
        cluster.cli("uncordon", "edge-2")

        def on_second():
            return [name for name in names if "edge-2" in harness.edge_nodes(cluster.status(name))]
        cluster.cli("rebalance")
        self.assertIn(len(on_second()), (3, 4))

        plant["nodes"] = [node for node in plant["nodes"] if node["id"] != "edge-2"]
        plant["links"] = [link for link in plant["links"] if "edge-2" not in link["id"]]
        file, leaving = self.write("smaller.json", plant), on_second()
        cluster.cli("plant", "-f", file, expect=3)
        self.assertEqual(cluster.cli_json("plant", "-f", file, "--make-room", "--dry-run", expect=1)["moved"], leaving)
        self.assertEqual(cluster.cli_json("plant", "-f", file, "--make-room")["moved"], leaving)
        self.assert_lost_nothing(cluster, names)

    def test_a_file_is_planned_by_priority_and_a_shared_reason_is_said_once(self):
        cluster = self.start(harness.plant(edges=1, lanes=1))
        file = self.write("mixed.json", [job("low-1", 5000, priority=0), job("low-2", 5000, priority=0),
                                         job("high", 9000)])
        for command in ("plan", "apply"):
            said = cluster.cli(command, "-f", file, expect=3).stdout
            self.assertRegex(said, r"low-1(,| and) low-2: there is no room")
        self.assertEqual(cluster.status("high")["state"], "running")

    def test_an_export_gets_its_own_protection_unless_a_part_of_that_is_missing(self):
        cluster = self.start(agents=1)
        cluster.put(harness.chain("filler", on=["edge-1"], wcet_us=10_000))
        cluster.put(harness.chain("safe", protection="full"), wait="running")
        cluster.cli("retire", "filler")
        before = cluster.status("safe")

        def places(status):
            return [grant["hops"] for grant in status["grants"] + status["fallbacks"]]
        for whole in (True, False):
            cluster.cli("retire", "safe")
            harness.wait_for(lambda: not cluster.status("safe")["grants"], "an empty plant")
            cluster.cli("apply", "-f", self.write("export.json", before if whole else {**before, "fallbacks": []}))
            after = cluster.status("safe")
            self.assertEqual(places(after) == places(before), whole)
            self.assertEqual(after["exposed"], before["exposed"])
            self.assertNotIn("protection_missing", after)

    def test_an_export_gets_its_own_grants_unless_they_prove_nothing(self):
        cluster, small = self.with_holes(agents=1)
        export = cluster.cli_json("get")

        def places():
            return [[(grant["release_us"], grant["hops"]) for grant in cluster.status(name)["grants"]]
                    for name in small]
        before = places()
        for options in (["--atomic"], [], []):
            cluster.cli("retire", *small)
            harness.wait_for(lambda: places() == [[], []], "an empty plant")
            cluster.cli("apply", "-f", self.write("export.json", export), *options)
            self.assertEqual(places()[1], before[1])
            cluster.verify()
            if not options:
                export["chains"][0]["grants"][0]["hops"].pop()


class SharedModel(harness.TestCase):
    def test_a_swap_without_memory_for_both_says_how_and_counts_its_gap(self):
        layout = harness.plant(edges=1)
        next(node for node in layout["nodes"] if node["kind"] == "edge")["memory_mb"] = 24_000
        cluster = self.start(layout, controllers=1)

        def users_of(program):
            stage = {"wcet_us": 1500, "out_bytes": 64, "program": program, "memory_mb": 18_000, "startup_us": 500_000}
            return self.write(f"{program}.json", [job(name, 1500, stages=[stage]) for name in ("a", "b")])
        cluster.cli("apply", "-f", users_of("v1"))
        self.assertIn("apply --atomic --interrupt", cluster.cli("apply", "-f", users_of("v2"), expect=3).stdout)
        cluster.cli("apply", "-f", users_of("v2"), "--atomic", "--interrupt")
        harness.wait_for(lambda: cluster.delivery()["a"]["longest_gap_cycles"] >= 49, "the gap to be counted")
        told = cluster.cli("history").stdout
        self.assertEqual((told.count("program v1 -> v2"), told.count("retired")), (2, 0))
