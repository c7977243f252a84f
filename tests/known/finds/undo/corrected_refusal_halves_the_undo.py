"""`apply --undo` moves `a`, and its put of `x` is refused, so the draft stays. The operator corrects `x`, and applies
the folder with the same --undo. docs/applying.md says that this undo goes back to before the first run. It leaves `a`
with the new spec. With --control the first run has the corrected file."""
from lib import CONTROL, Cluster, cell, line, main, need


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        c.run(line("a", None))
        undo = c.tmp + "/back.json"

        def apply(deadline):
            return c.cli(
                "apply",
                "-f",
                c.file([line("a", None, bytes=3000), line("x", None, deadline_us=deadline)]),
                "--undo",
                undo,
            )

        need(apply(200000 if CONTROL else 1000).returncode == (0 if CONTROL else 3), "the first run")
        need(apply(200000).returncode == 0 and c.cli("apply", "-f", undo).returncode == 0, "the correction or its undo")
        size = c.get("a")["spec"]["bytes"]
        return size != 2000, f"after the undo x is {c.get('x')['state']}, and a has {size} bytes; it had 2000"


main(test)
