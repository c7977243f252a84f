"""Usage: tidy.py BUILD FILE

Runs clang-tidy on a file, unless it has passed before with the same text, headers, flags, checks and version.
"""
import hashlib
import json
import os
import shlex
import subprocess
import sys
from pathlib import Path

PASSED = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "hollowmere/tidy"


def compiler_arguments(build: Path, source: Path) -> list[list[str]]:
    """One list for each time that the build compiles the file, without its output."""
    entries = json.loads((build / "compile_commands.json").read_text())
    commands = [shlex.split(entry["command"]) for entry in entries if entry["file"] == str(source)]
    return [command[:command.index("-o")] for command in commands]


def main() -> int:
    build, source = (Path(argument).absolute() for argument in sys.argv[1:])
    tidy = ["clang-tidy-16", "-p", str(build), "--quiet", "--extra-arg=-Wno-unknown-warning-option", str(source)]
    inputs = [subprocess.check_output([*tidy, option]) for option in ("--version", "--dump-config")]
    compilers = compiler_arguments(build, source)
    for compiler in compilers:
        # This keeps the comments and the macros, which checks read too.
        text = subprocess.check_output([*compiler, "-E", "-fdirectives-only", source], cwd=build)
        inputs += [shlex.join(compiler + tidy).encode(), text]
    # A clone in another folder gets the same key.
    mark = PASSED / hashlib.sha256(b"\0".join(inputs).replace(bytes(Path.cwd()), b"")).hexdigest()
    if mark.exists():
        return 0
    status = subprocess.call(tidy)
    if status == 0 and compilers:
        PASSED.mkdir(parents=True, exist_ok=True)
        mark.touch()
    return status


if __name__ == "__main__":
    sys.exit(main())
