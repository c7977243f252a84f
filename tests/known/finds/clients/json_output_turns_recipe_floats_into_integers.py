"""A chain's params have the number 2.0. `get -o json` prints it as 2, so `get -o json | apply -f -` is a change of the
recipe: the chain is moved, and its recipe then has an integer where it had a float. With --control the number is
2.5."""
import json

from lib import CONTROL, Cluster, cell, line, main


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        c.models(["v1"], ["edge-1"])
        c.ends("weld")
        before = json.dumps(c.run(line("weld", params={"gain": 2.5 if CONTROL else 2.0}))["spec"]["params"])
        with open(c.tmp + "/list.json", "w") as out:
            out.write(c.cli("get", "-o", "json").stdout)
        done = c.cli("apply", "-f", c.tmp + "/list.json", "--timeout", "10s")
        after = json.dumps(c.get("weld")["spec"]["params"])
        return (
            before != after,
            (
                f"params were {before}, and after applying the plant's own list they are {after}; apply says:"
                f" {done.stdout.splitlines()[1]}"
            ),
        )


main(test)
