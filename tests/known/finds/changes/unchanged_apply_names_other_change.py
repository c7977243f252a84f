"""A chain runs, and has a timed change ten minutes ahead. `apply --atomic` of its present spec changes nothing, but is
given the timed change's id as its own. So it waits for that change, and exits with 5 after its timeout. With --control
no timed change is set."""
import time

from lib import CONTROL, Cluster, cell, iso, line, main


def test():
    with Cluster(cell(edges=1)) as c:
        c.run(spec := line("weld", None))
        timed = None if CONTROL else c.made(c.changeover(line("weld", None, wcet_us=20000), at=iso(time.time() + 600)))
        named = c.changeover(spec)[1].get("change_id")
        done = c.cli("apply", "-f", c.file(spec), "--atomic", "--timeout", "5s")
        return (
            done.returncode != 0,
            (
                f"the timed change is {timed}; the changeover that changes nothing is answered with change_id {named};"
                f" apply exited with {done.returncode}"
            ),
        )


main(test)
