"""The agents are cut off from the controllers, and `cancel --all` of a timed change exits with 5, since the camera
cannot confirm. Run again, it exits with 0 while the change is still `aborting`. The camera then switches to the
cancelled spec. With --control the second command is `cancel --id`."""
import time

from lib import CONTROL, Cluster, cell, iso, line, main, need, now, within


def test():
    with Cluster(cell(edges=1)) as c:
        c.models(["v1", "v2"], ["edge-1"])
        _, plc = c.ends("weld")
        c.run(line("weld", "v1"))
        at = time.time() + 9
        c.reaches(number := c.made(c.changeover(line("weld", "v2"), at=iso(at))), "armed")
        need(within(3, lambda: not c.change(number)["unconfirmed"]), "not confirmed")
        for agent in c.agents:
            agent.tell({"op": "cut"})
        need(c.cli("cancel", "--all", "--timeout", "2s").returncode == 5, "the first cancel did not time out")
        done = c.cli("cancel", *(["--id", str(number)] if CONTROL else ["--all"]), "--timeout", "2s")
        change = c.change(number)
        time.sleep(max(0, at + 2 - time.time()))
        return (
            done.returncode == 0,
            (
                f"the second cancel exited with {done.returncode} while the change was {change['state']}, "
                f"unconfirmed by {change['unconfirmed']}; after the time the PLC hears {plc.heard(now() - 1000000)}"
            ),
        )


main(test)
