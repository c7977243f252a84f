"""For the scripts that need no cluster."""
import os
import resource
import subprocess
import tempfile

from lib import BIN


def offline(files, *words, memory=None):
    """Runs the command in a fresh folder that holds these files, with at most so many bytes of memory."""
    with tempfile.TemporaryDirectory(prefix="hm-") as folder:
        for name, text in files.items():
            with open(os.path.join(folder, name), "w") as out:
                out.write(text)
        cap = memory and (lambda: resource.setrlimit(resource.RLIMIT_AS, (memory, memory)))
        return subprocess.run([BIN, *words], cwd=folder, capture_output=True, text=True, timeout=90, preexec_fn=cap)
