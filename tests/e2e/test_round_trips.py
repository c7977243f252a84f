"""What the commands write can be read again, and gives the same chains."""
import json
import subprocess

import harness
from harness import chain, wait_for


class RoundTrips(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.cluster = self.start(controllers=1, agents=1)

    def test_n1674_json_output_keeps_the_type_of_each_number_of_a_recipe(self):
        params = {"gain": 2.0, "limit": 2, "offset": -0.0}
        self.cluster.put({**chain("weld"), "params": params})
        [status] = self.cluster.cli_json("get")["chains"]
        self.assertEqual(json.dumps(status["spec"]["params"]), json.dumps(params))

    def test_n1686_yaml_keeps_a_mask_of_64_bits(self):
        spec = {**chain("weld"), "params": {"mask": 2**64 - 3}}
        text = "".join(f"{name}: {json.dumps(value)}\n" for name, value in spec.items())
        self.cluster.cli("apply", "-f", self.write("weld.yaml", text))
        self.assertEqual(self.cluster.status("weld")["spec"]["params"], spec["params"])

    def test_n1667_a_large_apply_that_was_cut_short_goes_on_from_its_draft(self):
        def specs(version):
            return [{**chain(f"c{n}", 100), "bytes": 100, "params": {"version": version, "notes": "x" * 4000}}
                    for n in range(12)]
        slow = chain("slow", stages=[{"wcet_us": 100, "out_bytes": 64, "program": "slow", "startup_us": 50_000_000}])
        self.cluster.cli("apply", "-f", self.write("old.json", specs(1)))
        undo = self.folder / "undo.json"
        command = "apply", "-f", self.write("new.json", [*specs(2), slow]), "--undo", undo
        with subprocess.Popen([harness.BINARY, *command, "--dir", self.cluster.dir]) as first:
            wait_for(lambda: len(self.cluster.get("/v1/chains")["chains"]) == 13, "the first run's changes")
            first.kill()
        self.cluster.cli(*command, "--no-wait")
        self.cluster.cli("apply", "-f", undo)
        self.assertEqual({self.cluster.status(f"c{n}")["spec"]["params"]["version"] for n in range(12)}, {1})

    def test_u38_no_undo_file_is_written_where_a_link_would_bring_it_into_the_folder(self):
        for name in ("chains", "elsewhere"):
            (self.folder / name).mkdir()
        (self.folder / "chains/line4").symlink_to(self.folder / "elsewhere")
        self.write("elsewhere/weld.json", chain("weld"))
        for undo in ("chains/line4/undo.json", "elsewhere/undo.json", "chains/new/undo.json"):  # the last is N1801
            done = self.cluster.cli("apply", "-f", self.folder / "chains", "--undo", self.folder / undo, expect=2)
            self.assertIn("would be read with the folder", done.stderr)
