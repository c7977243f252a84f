"""docs/rollouts.md says to apply the specs with --undo, and that `--dry-run` shows beforehand whether they fit.
`apply` has no such option, and exits with 2. With --control the guide's `--atomic` is tried instead."""
from lib import CONTROL, Cluster, cell, line, main


def test():
    word = "--atomic" if CONTROL else "--dry-run"
    if f"`{word}`" not in open("docs/rollouts.md").read():
        return False, f"the guide does not name {word}"
    with Cluster(cell(1), "--agents", "1") as c:
        done = c.cli("apply", "-f", c.file(line("weld", None)), word)
        return done.returncode == 2, f"apply {word} exits with {done.returncode}. {done.stderr}"


main(test)
