"""A chain has a new spec set for a time. `plan --at` that time, with the spec that runs now, says "unchanged" and exits
with 0. `apply` of the same then ends the timed change. The control plans the timed spec again."""
import json
import time

import lib


def scene(bench):
    bench.up(lib.plant())
    at = "--at", time.strftime("%Y-%m-%dT%H:%M:00Z", time.gmtime(time.time() + 3600))
    old, new = lib.chain(100, attached=False), lib.chain(200, attached=False)
    assert bench.send(old).returncode == 0 and bench.send(new, *at).returncode == 0
    spec = new if lib.CONTROL else old
    plan = bench.cli("plan", "-f", "-", *at, given=json.dumps(spec), check=False)
    bench.send(spec, *at)
    stands = "next" in bench.status()
    return (
        plan.returncode == 0 and not stands,
        (
            f"plan exits with {plan.returncode}: '{plan.stdout.splitlines()[-1]}'"
            f"; after apply the timed change {'stands' if stands else 'is gone'}"
        ),
    )


lib.main(scene)
