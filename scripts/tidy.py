"""Usage: tidy.py BUILD FILE

Runs clang-tidy on a file, unless it has passed before with the same text, headers, flags, checks and version.
"""
import fcntl
import hashlib
import json
import os
import shlex
import subprocess
import sys
from pathlib import Path

PASSED = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "hollowmere/tidy"
PLUGIN = Path(__file__).with_name("tidy_scope.cpp")


def built_plugin() -> Path:
    """It is compiled once for each text and each version of clang-tidy, which are both in its name."""
    version = subprocess.check_output(["clang-tidy-16", "--version"])
    library = PASSED / f"scope-{hashlib.sha256(version + PLUGIN.read_bytes()).hexdigest()}.so"
    PASSED.mkdir(parents=True, exist_ok=True)
    with open(PASSED / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not library.exists():
            draft = library.with_suffix(".draft")
            subprocess.check_call(["g++", "-std=c++20", "-shared", "-fPIC", "-isystem", "/usr/lib/llvm-16/include",
                                   PLUGIN, "-o", draft])
            draft.rename(library)
    return library


def compiler_arguments(build: Path, source: Path) -> list[list[str]]:
    """One list for each time that the build compiles the file, without its output."""
    entries = json.loads((build / "compile_commands.json").read_text())
    commands = [shlex.split(entry["command"]) for entry in entries if entry["file"] == str(source)]
    return [command[:command.index("-o")] for command in commands]


def main() -> int:
    build, source = (Path(argument).absolute() for argument in sys.argv[1:])
    tidy = ["clang-tidy-16", "-p", str(build), "--quiet", "--extra-arg=-Wno-unknown-warning-option",
            f"--load={built_plugin()}", str(source)]
    inputs = [subprocess.check_output([*tidy, "--dump-config"])]
    compilers = compiler_arguments(build, source)
    for compiler in compilers:
        # This keeps the comments and the macros, which checks read too.
        text = subprocess.check_output([*compiler, "-E", "-fdirectives-only", source], cwd=build)
        inputs += [shlex.join(compiler + tidy).encode(), text]
    # A clone in another folder gets the same key.
    mark = PASSED / hashlib.sha256(b"\0".join(inputs).replace(bytes(Path.cwd()), b"")).hexdigest()
    if mark.exists():
        return 0
    status = subprocess.call(tidy, env={**os.environ, "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"})  # a sixth faster
    if status == 0 and compilers:
        mark.touch()
    return status


if __name__ == "__main__":
    sys.exit(main())
