"""Two chains have a new recipe armed for a set time. One camera's cable is out for 2 s around that time. The failed
frames are put down to the recipe, the change is aborted, and both PLCs go on with the old recipe, while `status` says
nothing (C12, C6). In the control the cable is out a few seconds earlier."""
import time

import lib


def scene(site):
    site.build(lib.ring())
    site.start_cluster()
    specs = [lib.chain(f"line-{n}", f"cam-{n}", f"plc-{n}", readmit=True, params={"recipe": 1}) for n in (1, 2)]
    site.start_line(*specs)
    at = time.time() + 8
    site.apply(*[{**spec, "params": {"recipe": 2}} for spec in specs], options=["--at", "+8s"])
    time.sleep(at - (6 if lib.CONTROL else 0.2) - time.time())
    site.pull("to-cam-1")
    time.sleep(2)
    site.plug("to-cam-1")
    time.sleep(at + 8 - time.time())
    recipes = [[r["recipe"] for r in site.received(plc, at + 5) if not r["cause"]][-1] for plc in ("plc-1", "plc-2")]
    change = " ".join(site.cli("changes").stdout.splitlines()[-1].split())
    return recipes != [2, 2], f"8 s after the time the PLCs get recipes {recipes}; change {change}"


lib.main(scene)
