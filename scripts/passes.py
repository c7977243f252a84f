"""Names a run of a test that only computes by a hash of all that it can read, so that its pass can be remembered."""
import hashlib
import json
import os
import platform
import re
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parents[1]
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "hollowmere"
# Each installed package with its version. That covers the shared libraries and the time zones.
PACKAGES = Path("/var/lib/dpkg/status")


class Passes:
    """The caller must run the test in an empty folder, with no other environment than its settings."""

    def __init__(self) -> None:
        self._digests: dict[Path, str | None] = {}

    def mark_for(self, build: Path, command: list[str], settings: list[str]) -> Path | None:
        """A file that stands for this test's pass. None if the test might read something that is not in its name."""
        program = Path(command[0])
        if program not in self._digests:
            self._digests[program] = self._digest(build, program)
        # Where a sanitizer writes its report changes no outcome.
        words = [*command[1:], *(re.sub("log_path='[^']*'", "", setting) for setting in settings)]
        if self._digests[program] is None or any("/" in word for word in words):
            return None
        (CACHE / "passes").mkdir(parents=True, exist_ok=True)
        return CACHE / "passes" / hashlib.sha256(json.dumps([self._digests[program], words]).encode()).hexdigest()

    @staticmethod
    def _digest(build: Path, program: Path) -> str | None:
        """A program can open a file of the checkout only if it has been told where that is."""
        if program.parent != build / "bin" or not PACKAGES.exists():
            return None
        code = program.read_bytes()
        is_told = any(f"/{program.name}.dir/" in entry["command"] and "-DHOLLOWMERE_SOURCE_DIR" in entry["command"]
                      for entry in json.loads((build / "compile_commands.json").read_text()))
        if is_told or bytes(CHECKOUT) + b"/" in code:
            return None
        system = PACKAGES.read_bytes() + platform.release().encode() + Path(__file__).read_bytes()
        return hashlib.sha256(code + system).hexdigest()
