"""`hollowmere backup /dev/stdout | ...` exits with 0, but writes its line "Saved revision ..." into the same pipe. The
saved backup cannot be restored. The control names the pipe as `-`."""
import subprocess

from lib import BIN, CONTROL, Cluster, cell, line, main


def test(root):
    c = Cluster(root).up(cell(), "--controllers", 1)
    c.put(line("weld", None))
    saved = subprocess.run(
        [BIN, "backup", "--dir", c.dir, "-" if CONTROL else "/dev/stdout"], capture_output=True, timeout=30
    )
    restored = subprocess.run(
        [BIN, "init", "--data-dir", root + "/fresh", "--backup", "-"],
        input=saved.stdout,
        capture_output=True,
        timeout=30,
    )
    return (
        saved.returncode == 0 and restored.returncode != 0,
        (
            f"backup exits with {saved.returncode}, and init with"
            f" {restored.returncode} {restored.stderr.decode() if restored.returncode else ''}"
        ),
    )


main(test)
