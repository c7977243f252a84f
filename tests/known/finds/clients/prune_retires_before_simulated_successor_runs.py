"""`apply --prune` replaces a simulated chain by one whose model loads for 20 s, and there is room for both. The old
chain is ended at once, so the line has no running chain while the new one loads, and none at all when its node then
fails. With --atomic it is the same, since that change is committed at once. With --control the new spec keeps the old
id."""
import sys
import time

from lib import CONTROL, Cluster, LINE, PRUNE, cell, ended, line, main, need, outcomes, within


def test():
    with Cluster(cell(2)) as c:
        c.run(line("old", None, on=["edge-1"], **LINE))
        new = line("old" if CONTROL else "new", None, on=["edge-2"], **LINE)
        new["stages"][0]["startup_us"] = 20_000_000
        apply = c.spawn(
            "apply",
            "-f",
            c.file(new),
            *PRUNE,
            *(["--atomic"] if "--atomic" in sys.argv else []),
            "--timeout",
            "10s",
            "-o",
            "json",
        )
        need(within(5, lambda: c.get(new["id"]).get("state") == "admitted"), "the new spec is not admitted")
        time.sleep(2)
        c.agent("edge-2").kill()
        code, report = ended(apply)
        time.sleep(2)
        states = {name: c.get(name)["state"] for name in ("old", new["id"])}
        return (
            "running" not in states.values(),
            f"the new spec never ran; apply exits with {code} and says {outcomes(report)}; the chains are {states}",
        )


main(test)
