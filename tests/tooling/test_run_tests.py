"""scripts/run_tests.py, on a build whose one program is a shell script."""
import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parents[2]


class RunTests(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()
        self.build = self.make_build("build")

    def make_build(self, name, code="true", arguments="", properties="COST 1", flags=""):
        build = self.folder / name
        program = build / "bin/unit_test"
        program.parent.mkdir(parents=True, exist_ok=True)
        program.write_text(f"#!/bin/sh\necho run >>{self.folder}/runs\n{code}\n")
        program.chmod(0o755)
        (build / "CTestTestfile.cmake").write_text(f'add_test([=[unit]=] "{program}" {arguments})\n'
                                                   f"set_tests_properties(unit PROPERTIES {properties})\n")
        (build / "compile_commands.json").write_text(json.dumps([{"command": f"c++ {flags} -o x/unit_test.dir/a.o"}]))
        return build

    def run_tests(self, *options, **environment):
        """Its exit code, and how many programs it has run."""
        (self.folder / "runs").write_text("")
        done = subprocess.run([sys.executable, CHECKOUT / "scripts/run_tests.py", self.build, "--remember", *options],
                              env={**os.environ, "XDG_CACHE_HOME": str(self.folder), **environment},
                              capture_output=True)
        return done.returncode, len((self.folder / "runs").read_text().split())

    def test_a_pass_is_remembered_until_the_program_or_what_it_is_given_changes(self):
        for change in ({}, {"code": ":"}, {"arguments": "--more"}, {"properties": "ENVIRONMENT SHARD=1"}):
            self.make_build("build", **change)
            self.assertEqual([self.run_tests(), self.run_tests()], [(0, 1), (0, 0)], change)
        self.assertEqual(self.run_tests(RC_PARAMS="seed=77"), (0, 1))

    def test_one_that_could_read_a_file_or_the_clock_runs_each_time(self):
        for change in ({"flags": "-DHOLLOWMERE_SOURCE_DIR=x"}, {"code": f"cat '{CHECKOUT}/README.md'"},
                       {"arguments": "../plant.yaml"}, {"properties": "ENVIRONMENT PLANT=/plant.yaml"},
                       {"properties": "LABELS real_time"}):
            self.make_build("build", **change)
            self.assertEqual([self.run_tests(), self.run_tests()], [(0, 1), (0, 1)], change)

    def test_one_that_is_remembered_sees_no_file_and_no_other_variable(self):
        self.make_build("build", '[ -z "$GTEST_FILTER$(ls)" ] && [ -n "$RC_PARAMS" ]')
        self.assertEqual(self.run_tests(GTEST_FILTER="One.*"), (0, 1))

    def test_a_failure_a_skip_or_a_report_fails_each_run(self):
        for code in ("false", "echo '[  SKIPPED ] One.Test (0 ms)'",
                     'touch "$(echo "$ASAN_OPTIONS" | cut -d\\\' -f2).1"'):
            self.make_build("build", code)
            self.assertEqual([self.run_tests(), self.run_tests()], [(1, 1), (1, 1)], code)

    def test_a_further_build_runs_all_but_its_long_tests(self):
        self.make_build("build", properties="LABELS long")
        self.assertEqual(self.run_tests("--also", self.make_build("short", "false")), (1, 2))
        self.assertEqual(self.run_tests("--also", self.make_build("long", "false", properties="LABELS long")), (0, 0))

    def test_each_test_is_of_one_kind(self):
        kinds = {"computed": "COST 1", "real_time": "LABELS real_time", "alone": "LABELS real_time RUN_SERIAL TRUE"}
        for own, properties in kinds.items():
            self.make_build("build", properties=properties)
            for kind in kinds:
                self.assertEqual(self.run_tests("--kind", kind), (0, 1) if kind == own else (1, 0), (own, kind))
