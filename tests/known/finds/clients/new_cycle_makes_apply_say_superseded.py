"""While `apply` waits for a trial, the plant gets another cycle_us, which touches no chain. `apply` says that its put
was refused, since somebody else changed the chain, and exits with 3. Nobody did, and its change is committed. With
--control the plant only gets a description."""
import time

from lib import CONTROL, Cluster, brief, cell, ended, line, main, need, outcomes, within


def test():
    with Cluster(cell(1, hyper=200000), "--agents", "1") as c:
        c.models(["v1", "v2"], ["edge-1"])
        camera, _ = c.ends("weld")
        c.run(line("weld"))
        need(within(5, lambda: "untested" not in c.get("weld")), "v1 gets no frame")
        camera.mood(skip=1)
        time.sleep(0.5)
        apply = c.spawn("apply", "-f", c.file(line("weld", "v2")), "--timeout", "20s", "-o", "json")
        change = need(within(5, lambda: c.get("weld").get("change_id")), "no change is open")
        done = c.cli(
            "plant", "-f", c.file({**c.plant, **({"description": "hall 2"} if CONTROL else {"cycle_us": 200000})})
        )
        need(done.returncode == 0, done.stderr)
        time.sleep(1)
        camera.mood()
        code, report = ended(apply)
        need(
            within(5, lambda: c.call("GET", f"/v1/changes/{change}")[1]["state"] == "committed"),
            "the change is not committed",
        )
        return (
            code != 0,
            f"apply exits with {code} and says {outcomes(report)}; its change is committed, and {brief(c.get('weld'))}",
        )


main(test)
