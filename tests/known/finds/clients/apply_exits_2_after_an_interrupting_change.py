"""`apply --interrupt` waits for its trial on a stopped line. Meanwhile a cable is added to the plant, and the old one
is drained. The change is committed, but `apply` prints no result and exits with 2, which means bad input and nothing
changed. With --control the second cable is in the plant from the start."""
import time

from lib import CONTROL, Cluster, brief, cell, line, main, need, within


def test():
    wider = cell(1)
    wider["links"].append({**wider["links"][-1], "id": "second"})
    with Cluster(wider if CONTROL else cell(1), "--agents", "1") as c:
        c.models(["v1", "v2"], ["edge-1"])
        camera, _ = c.ends("weld")
        c.run(line("weld", wcet_us=60000, release_us=0))
        need(within(5, lambda: "untested" not in c.get("weld")), "v1 gets no frame")
        camera.mood(skip=1)
        time.sleep(0.5)
        apply = c.spawn(
            "apply",
            "-f",
            c.file(line("weld", "v2", wcet_us=60000, release_us=30000)),
            "--interrupt",
            "--timeout",
            "30s",
        )
        change = need(within(5, lambda: c.get("weld").get("change_id")), "no change is open")
        need(c.cli("plant", "-f", c.file(wider)).returncode == 0, "the plant is refused")
        c.cli("drain", "edge-1~sw-1", "--timeout", "5s")
        camera.mood()
        text = apply.communicate(timeout=40)[0]
        need(
            within(5, lambda: c.call("GET", f"/v1/changes/{change}")[1]["state"] == "committed"),
            "the change is not committed",
        )
        return (
            apply.returncode != 0,
            (
                f"apply exits with {apply.returncode}: {text.splitlines()[-1]} -- its change is committed, and"
                f" {brief(c.get('weld'))}"
            ),
        )


main(test)
