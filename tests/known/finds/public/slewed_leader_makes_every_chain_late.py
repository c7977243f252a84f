"""The time service of the leader's machine takes 1.25 s off its clock by slewing, at chrony's default limit of a
twelfth. Plant time loses as much, and real frames between two other machines are late on sound links. In the control it
slews at 500 ppm. `--ppm N` tries another rate. A preloaded library gives that process its clock."""
import time

import lib
import lib_clock

PPM = int(lib.option("--ppm", -500 if lib.CONTROL else -83333))


def test():
    with lib_clock.Cluster({**lib.cell(1, cycle=50000, jitter=5000), "clock_error_us": 500}, "--agents", "2") as c:
        c.models(["v1"], ["edge-1"])
        plcs = [c.ends(name, n)[1] for n, name in enumerate("ab", 1)]
        for n, name in enumerate("ab", 1):
            c.run(lib.line(name, n=n, release_us=25000 * (n - 1)))
        time.sleep(5)
        began = lib.now()
        c.slew([c.controllers[c.leader()].entry["pid"]], PPM, 15)
        time.sleep(15)
        heard, attention = sorted((r for plc in plcs for r in plc.records(began)), key=lambda r: r["i"]), c.attention()
        lib.need(len(heard) > 400, "too few frames")
        missed = sum(bool(r["cause"]) for r in heard)
        moved = (heard[-1]["i"] - heard[-1]["release"] - heard[0]["i"] + heard[0]["release"]) / 1000
        return (
            missed > len(heard) / 8,
            f"{missed} of {len(heard)} frames missed, plant time moved by {moved:.0f} ms, attention: {attention}",
        )


lib.main(test)
