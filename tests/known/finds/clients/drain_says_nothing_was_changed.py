"""The controllers lose their quorum while `drain -o json` waits. Its only output says "nothing was changed, so ask
again". The drain had been decided: the node is closed, and its chain has left when the controllers are back. With
--apply a waiting `apply` says the same words after it has added a chain. With --control only one controller dies."""
import sys
import time

from lib import CONTROL, Cluster, brief, cell, line, main, need, nodes_of, within


def test():
    with Cluster(cell(2), "--agents", "1") as c:
        spec = line("weld", None)
        spec["stages"][0]["startup_us"] = 4_000_000
        node, applies = nodes_of(c.run(spec))[0], "--apply" in sys.argv
        command = c.spawn(
            *(["apply", "-f", c.file({**spec, "id": "more"})] if applies else ["drain", node]),
            "-o",
            "json",
            "--request-timeout",
            "5s",
        )

        def made():
            return (
                c.get("more").get("state")
                if applies
                else c.call("GET", "/v1/nodes/" + node)[1].get("mode") == "draining"
            )

        need(within(3, made), "the change is not made")
        time.sleep(0.5)
        lost = c.controllers[2 if CONTROL else 1:]
        [one.kill() for one in lost]
        text = command.communicate(timeout=40)[0]
        [one.start() for one in lost]
        need(within(20, made), "the change is gone")
        within(0 if applies else 8, lambda: node not in nodes_of(c.get("weld")))
        said = next((x for x in text.splitlines() if "nothing was changed" in x), None)
        return (
            bool(said),
            (
                f"it exits with {command.returncode} and says: {said or 'nothing untrue'}; weld was on {node}, and now"
                f" {brief(c.get('more' if applies else 'weld'))}"
            ),
        )


main(test)
