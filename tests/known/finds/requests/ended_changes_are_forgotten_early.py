#!/usr/bin/env python3
"""A timed changeover of 500 chains is set and cancelled 42 times. `GET /v1/changes` lacks the first ones, with
`omitted` 0, and the keyed retry of the first cancel gets 404 in place of its 200 (A7, A11). --control has 5 chains."""
import time

import lib


def main():
    with lib.Cluster(lib.cell(lanes=8), "--traffic", "0", "--agents", "1") as c:
        puts = [lib.put(lib.line(f"c{n}", stage={"wcet_us": 100})) for n in range(5 if lib.CONTROL else 500)]
        numbers = []
        for _ in range(42):
            numbers.append(c.changeover(*puts, at=time.time() + 3600))
            c.must("DELETE", f"/v1/changes/{numbers[-1]}", key=f"k{numbers[-1]}")
            c.reach(numbers[-1], "aborted")
        status, body = c.call("DELETE", f"/v1/changes/{numbers[0]}", key=f"k{numbers[0]}")
        listed = c.get("/v1/changes")
        return (
            status != 200 or len(listed["changes"]) < 42,
            f"""the retry got {status} {body.get('reason')};
            {len(listed['changes'])} of 42 changes are listed, and {listed['omitted']} omitted""",
        )


lib.run(main)
