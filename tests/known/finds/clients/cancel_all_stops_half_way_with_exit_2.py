"""`cancel --all` works through 60 timed changeovers, and somebody else cancels one of them meanwhile. It stops there
with exit code 2, which means that nothing changed, and prints none of those that it has cancelled. The rest stay set.
With --control nobody else acts."""
import time

from lib import CONTROL, Cluster, cell, iso, line, main


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        ids = [
            c.call(
                "POST",
                "/v1/changeovers",
                {
                    "at": iso(time.time() + 600 + 60 * i),
                    "changes": [{"op": "put", "chain": line(f"t{i}", None, wcet_us=500)}],
                },
            )[1]["change_id"]
            for i in range(60)
        ]
        time.sleep(1)
        cancel = c.spawn("cancel", "--all")
        while cancel.poll() is None and c.call("GET", f"/v1/changes/{ids[0]}")[1]["state"] == "armed":
            pass
        if not CONTROL:
            c.call("DELETE", f"/v1/changes/{ids[50]}")
        text = cancel.communicate(timeout=60)[0]
        left = len(c.call("GET", "/v1/changeovers")[1]["changeovers"])
        return (
            cancel.returncode == 2 and left < 59,
            (
                f"cancel --all exits with {cancel.returncode}, and {left} of 60 changeovers are still set. It ends"
                f" with: {text[-70:]}"
            ),
        )


main(test)
