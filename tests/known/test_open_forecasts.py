"""Forecasts and records that say less than they should, or something else than what happens."""
import shutil
import socket
import subprocess
import time

import harness
from harness import chain, wait_for
from known import demand, expected_failure


class Forecasts(harness.TestCase):
    @expected_failure("N117")
    def test_a_plan_of_over_10000_changes_counts_the_room_that_a_move_frees(self):
        def filling(name, node):
            return chain(name, 6000, [node], deadline_us=100_000)
        layout = harness.plant(lanes=1)
        layout["links"] = [{**link, "mbps": 10_000} for link in layout["links"]]
        cluster = self.start(layout, controllers=1, agents=1, traffic=0)
        cluster.put(filling("a", "edge-1"), wait="running")
        small = [chain(f"s{index}", stages=[], bytes=1, deadline_us=100_000) for index in range(10_000)]
        file = self.write("chains.json", [filling("a", "edge-2"), filling("b", "edge-1"), *small])
        planned = cluster.cli("plan", "-f", file, expect=None).returncode
        cluster.cli("apply", "-f", file)
        demand(planned == 1, "plan has refused what apply admits")

    @expected_failure("N303")
    def test_no_room_is_blamed_though_a_graph_has_many_ways_to_place_its_stages(self):
        sides = {"left": ["cam", "plc-1", "edge-1", "both"], "right": ["left", "plc-2", "edge-2", "both"]}
        kinds = {"switch": sides, "device": ["cam", "plc-1", "plc-2"]}
        nodes = [{"id": name, "kind": kind} for kind, names in kinds.items() for name in names]
        nodes += [{"id": name, "kind": "edge", "lanes": 4} for name in ("edge-1", "edge-2", "both")]
        links = [{"id": f"{a}:{b}", "a": a, "b": b, "mbps": 1000} for b, names in sides.items() for a in names]
        cluster = self.start(harness.plant(nodes=nodes, links=links), controllers=1, agents=1, traffic=0)
        places = [["edge-1", "both"]] * 14 + [["both"], ["edge-1", "edge-2"]]
        stages = [{"wcet_us": 100, "out_bytes": 10, "on": on} for on in places]
        cluster.put({"id": "g", "deadline_us": 100_000, "sources": [{"node": "cam", "bytes": 10}], "stages": stages,
                     "sinks": [{"node": "plc-1"}, {"node": "plc-2"}]}, wait="running")
        [graph] = cluster.cli_json("what-if", "left:right", expect=None)["reduced"]
        demand(graph["unavoidable"], "it blames room or time on an empty plant")


class Records(harness.TestCase):
    @expected_failure("N1521")
    def test_a_retired_status_has_one_body_at_its_revision(self):
        cluster = self.start(harness.plant(cycle_us=10_000, hyperperiod_us=10_000), controllers=1, agents=1, traffic=0)
        cluster.put(chain("a"))
        cluster.call("DELETE", "/v1/chains/a")
        wait_for(lambda: not cluster.status("a")["grants"], "it to drain")
        before = cluster.status("a")
        cluster.call("PUT", "/v1/plant", harness.plant(cycle_us=5_000, hyperperiod_us=10_000))
        after = cluster.status("a")
        demand(after["revision"] != before["revision"] or after["spec"] == before["spec"], "its spec reads otherwise")

    @expected_failure("N279")
    def test_status_names_a_second_process_of_one_controller(self):
        cluster = self.start(agents=1, traffic=0)
        cluster.wait_ready()
        index = (cluster.leader() + 1) % 3
        member = cluster.controller(index)
        cluster.kill(member)
        shutil.copytree(member["data_dir"], self.folder / "former")
        cluster.restart(member)
        wait_for(lambda: cluster.cli("status", expect=None).returncode == 0, "the cluster to be healthy")
        with socket.create_server(("127.0.0.1", 0)) as peers, socket.create_server(("127.0.0.1", 0)) as api:
            own, url = (f"127.0.0.1:{door.getsockname()[1]}" for door in (peers, api))
        argv = list(member["argv"])
        addresses = argv[argv.index("--controllers") + 1].split(",")
        addresses[index] = own
        for option, value in (("--controllers", ",".join(addresses)), ("--api", url),
                              ("--data-dir", self.folder / "former"), ("--fault-socket", self.folder / "former.fault")):
            argv[argv.index(option) + 1] = value
        former = self.enterContext(subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        self.addCleanup(former.kill)
        time.sleep(3)
        self.assertIsNone(former.poll())
        demand(own in cluster.cli("status", expect=None).stdout, "nothing names the former machine")
