#!/usr/bin/env python3
"""Runs the tests of one or more builds in one ctest, so that they share the machine's cores."""
import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

sys.dont_write_bytecode = True
from passes import CACHE, Passes  # noqa: E402

KINDS = ("computed", "real_time", "alone")
SANITIZER_OPTIONS = {"ASAN": "detect_stack_use_after_return=1:quarantine_size_mb=32", "UBSAN": "print_stacktrace=1",
                     "TSAN": "second_deadlock_stack=1"}
# Property tests would draw new cases at each run, and could fail a change that has nothing to do with them.
PROPERTY_SEED = "seed=1"


@dataclass
class Test:
    build: Path
    name: str
    command: list[str]
    properties: dict[str, Any]

    def has(self, label: str) -> bool:
        return label in self.properties.get("LABELS", [])

    @property
    def kind(self) -> str:
        return "alone" if self.properties.get("RUN_SERIAL") else "real_time" if self.has("real_time") else "computed"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("--tests", default=".", help="a regular expression for their names")
    parser.add_argument("--kind", choices=KINDS, help="those that only compute, go by the real clock, or run alone")
    parser.add_argument("--also", type=Path, nargs="*", default=[], metavar="BUILD",
                        help="further builds, without their tests that are labelled `long`")
    parser.add_argument("--jobs", type=int, default=1, help="how many cores they may claim")
    parser.add_argument("--remember", action="store_true", help="leave out computed tests that have passed unchanged")
    parser.add_argument("--targets", action="store_true", help="only print what must be built for --tests")
    return parser.parse_args()


def needed_targets(build: Path, pattern: str) -> set[str]:
    """ctest lists no command whose program is missing, so this reads ctest's own input."""
    if pattern == ".":
        return {"tests"}
    lines = (re.findall(r'^add_test\((?:\[=\[)?([\w.-]+)\S* "([^"]+)"', listing.read_text(), re.MULTILINE)
             for listing in [build / "CTestTestfile.cmake", *build.glob("tests/*/CTestTestfile.cmake")])
    programs = {Path(program) for tests in lines for name, program in tests if re.search(pattern, name)}
    return {program.name if program.parent == build / "bin" else "python_test_programs" for program in programs}


def tests_of(build: Path, prefix: str, pattern: str) -> list[Test]:
    listed = json.loads(subprocess.check_output(["ctest", "--test-dir", build, "--show-only=json-v1"]))["tests"]
    return [Test(build, prefix + test["name"], test.get("command", ["its-program-is-not-built"]),
                 {one["name"]: one["value"] for one in test["properties"]})
            for test in listed if re.search(pattern, test["name"])]


def chosen_tests(arguments: argparse.Namespace) -> list[Test]:
    # Until ctest has timed them it starts them in this order, so the slow builds and the wide tests come first.
    tests = [test for build in arguments.also for test in tests_of(build.resolve(), f"{build.name}/", arguments.tests)
             if not test.has("long")] + tests_of(arguments.build.resolve(), "", arguments.tests)
    return sorted((test for test in tests if arguments.kind in (None, test.kind)),
                  key=lambda test: -int(test.properties.get("PROCESSORS", 1)))


def write_list(tests: list[Test], folder: Path) -> None:
    def quoted(*words: Any) -> str:
        return " ".join(f"[==[{';'.join(word) if isinstance(word, list) else word}]==]" for word in words)

    with open(folder / "CTestTestfile.cmake", "w") as listing:
        for test in tests:
            pairs = [word for pair in test.properties.items() for word in pair]
            listing.write(f"add_test({quoted(test.name, *test.command)})\n"
                          f"set_tests_properties({quoted(test.name)} PROPERTIES {quoted(*pairs)})\n")


def run_ctest(folder: Path, jobs: int, timeout_s: int, environment: dict[str, str]) -> bool:
    # ctest starts the tests that took longest first. A copy of its timings outlives the build, for a fresh clone.
    timings = folder / "Testing/Temporary/CTestCostData.txt"
    kept = CACHE / f"timings-{folder.parents[1].name}-{folder.name}"
    timings.parent.mkdir(parents=True)
    if kept.exists():
        shutil.copy(kept, timings)
    status = subprocess.call(["ctest", "--test-dir", folder, "--output-on-failure", "--no-tests=error", "--parallel",
                              str(jobs), "--timeout", str(timeout_s), "--output-junit", folder / "results.xml"],
                             env={**os.environ, **environment})
    subprocess.call(["install", "-D", "-m", "644", timings, kept])
    return status == 0


def complaints(folder: Path, may_skip: bool) -> list[str]:
    """What is wrong although ctest has seen no failure.

    A cluster survives the death of a process, so a test can pass although a sanitizer stopped one. Every process
    therefore reports to a file.
    """
    found = [f"A sanitizer reported in {report}:\n" + "\n".join(report.read_text(errors="replace").splitlines()[:80])
             for report in sorted(folder.glob("report-*"))]
    if not may_skip:
        for line in (folder / "Testing/Temporary/LastTest.log").read_text(errors="replace").splitlines():
            if (re.search(r"""(^|\.\.\. )skipped ['"]|^\[  SKIPPED \] .* ms\)""", line) and
                    not re.search("skipped '(a sanitizer |this machine is too busy )", line)):
                found.append(f"A test has skipped itself: {line}")
    return found


def passed_in(folder: Path) -> set[str]:
    cases = ElementTree.parse(folder / "results.xml").iter("testcase")
    return {case.attrib["name"] for case in cases if case.attrib["status"] == "run"}


def main() -> int:
    arguments = parse_arguments()
    build = arguments.build.resolve()
    if arguments.targets:
        targets = needed_targets(build, arguments.tests)
        print(*sorted(targets))
        return 0 if targets else sys.exit(f"No test matches {arguments.tests}")

    folder = build / "runs" / (arguments.kind or "all")
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    environment = {f"{name}_OPTIONS": f"log_path='{folder}/report-{name}':{options}"
                   for name, options in SANITIZER_OPTIONS.items()}
    environment["RC_PARAMS"] = os.environ.get("RC_PARAMS", PROPERTY_SEED)

    tests = chosen_tests(arguments)
    if not tests:
        sys.exit("No test matches")
    with tempfile.TemporaryDirectory(prefix="hollowmere-empty-") as empty:
        passes, marks = Passes(), {}
        for test in tests:
            if arguments.remember and test.kind == "computed":
                settings = [*map("=".join, environment.items()), *test.properties.get("ENVIRONMENT", [])]
                if mark := passes.mark_for(test.build, test.command, settings):
                    # So it can find no file and read no variable that its mark does not cover.
                    marks[test.name] = mark
                    test.command = ["env", "-i", *settings, f"TMPDIR={tempfile.gettempdir()}", *test.command]
                    test.properties["WORKING_DIRECTORY"] = empty
        left = [test for test in tests if test.name not in marks or not marks[test.name].exists()]
        if arguments.remember:
            print(f"{len(tests) - len(left)} of {len(tests)} tests have passed before, and are unchanged.", flush=True)
        if not left:
            return 0
        write_list(left, folder)
        # The limit only ends a test that hangs. Computed ones may have to wait for the cores that others leave.
        has_passed = run_ctest(folder, arguments.jobs, 3600 if arguments.kind == "computed" else 1200, environment)

    if found := complaints(folder, may_skip=not (arguments.remember or os.environ.get("HOLLOWMERE_NO_SKIPS"))):
        print(*found, sep="\n")
        return 1
    for name in passed_in(folder) & marks.keys():
        marks[name].touch()
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
