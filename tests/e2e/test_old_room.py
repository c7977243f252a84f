"""The room that is kept during a changeover's trial, in case that is taken back."""
import test_failed_trials as trials
from harness import wait_for
from test_failed_trials import simulated, weld


def put(spec, **options):
    return {"op": "put", "chain": spec, **options}


def retire(name):
    return {"op": "retire", "id": name}


def loading(name, memory_mb, program=None):
    spec = simulated(name, 1000)
    spec["stages"][0] |= {"program": program or name, "memory_mb": memory_mb}
    return spec


class OldRoom(trials.Line):
    def change(self, *changes):
        return self.cluster.request("POST", "/v1/changeovers", {"atomic": True, "changes": changes})

    def begin_slow_trial(self, *changes):
        slow = weld("better")
        slow["stages"][0]["startup_us"] = 600_000_000
        self.assertEqual(self.change(*changes, put(slow)).status, 200)
        return slow

    def set_edge(self, **fields):
        layout = self.cluster.get("/v1/plant")
        layout.pop("version", None)
        next(node for node in layout["nodes"] if node["id"] == "edge-3").update(fields)
        self.cluster.call("PUT", "/v1/plant", layout)

    def check_spare_memory(self, *swap):
        self.set_edge(memory_mb=8000)
        self.cluster.put(loading("former", 6000), wait="running")
        self.begin_slow_trial(retire("former"), *swap)
        self.cluster.put(loading("small", 1500))
        self.assertEqual(self.change(put(loading("large", 1000))).status, 409)
        self.cluster.verify()

    def test_memory_that_a_successor_has_reused_counts_once(self):
        self.check_spare_memory(put(loading("next", 6000)))

    def test_memory_that_a_swapped_program_has_reused_counts_once(self):
        self.check_spare_memory(put(loading("former", 6000, "next"), interrupt=True))

    def test_no_request_gets_the_old_room_by_naming_a_part_of_the_change(self):
        slow = self.begin_slow_trial(retire("old"), put(simulated("edited", priority=7)))
        thief = simulated("thief", self.large_us)
        for beside in put(slow), put({**slow, "priority": 7}), put(simulated("edited")):
            self.assertEqual(self.change(beside, put(thief)).body.get("reason"), "change_open")
        planned = self.cluster.cli_json("plan", "-f", self.write("line.json", [slow, thief]), expect=None)
        self.assertEqual({result["id"]: result["change"] for result in planned["results"]}["thief"], "refused")

    def test_a_request_that_supersedes_the_change_gets_all_of_it(self):
        self.begin_slow_trial(retire("old"))
        successor = put(simulated("next", self.large_us))
        self.assertEqual(self.change(retire("old"), put(weld("good")), successor).status, 200)
        self.cluster.wait_state("next", "running")
        self.cluster.verify()

    def test_the_undo_fits_beside_what_was_admitted_meanwhile(self):
        self.set_edge(memory_mb=8000)
        self.cluster.put(loading("former", 6000), wait="running")
        (self.cluster.folder / "cam-1").write_text("skips")
        before = self.specs()
        self.assertEqual(self.change(retire("former"), put(loading("next", 6000)), put(weld("bad"))).status, 200)
        small = self.cluster.put(loading("small", 2000))["spec"]
        (self.cluster.folder / "cam-1").unlink()
        wait_for(lambda: "failed_change" in self.cluster.status("former"), "the undo")
        self.assertEqual(self.specs(), {**before, "small": small})
        self.cluster.verify()
