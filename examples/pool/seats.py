#!/usr/bin/env python3
"""Prints the fewest copies of a triggered chain that carry many independent cameras. docs/triggers.md is the guide.

    seats.py seat.json --cameras 1800 --gap-us 1000000 | hollowmere apply -f -

One source deals the cameras' frames out to these chains in turn. A frame that is within its chain's rate has that
chain's proof, so this bounds only the chance that it is not.
"""
from __future__ import annotations

import argparse
import json
import math
import sys
from typing import NamedTuple

MOST_SEATS = 1024


class Seat(NamedTuple):
    min_gap_us: int
    burst: int


def binomial_tail(count: int, chance: float, least: int) -> float:
    """An upper bound on the chance of `least` successes or more."""
    if least > count:
        return 0
    if chance >= 1 or least <= count * chance:
        return 1
    term = math.exp(math.lgamma(count + 1) - math.lgamma(least + 1) - math.lgamma(count - least + 1) +
                    least * math.log(chance) + (count - least) * math.log1p(-chance))
    return term / (1 - (count - least) / (least + 1) * chance / (1 - chance))  # the terms fall faster than this


def bound(cameras: int, gap_us: int, seats: int, seat: Seat) -> float:
    """A frame is beyond its seat's rate only if, for some j, the other cameras have given every seat j + burst - 1
    frames in the last j of its gaps. Each does so with a chance of at most that time's share of its own gap."""
    gaps = gap_us // seat.min_gap_us
    if cameras > seats * gaps:
        return 1
    needed = range(seats * seat.burst, cameras, seats)
    return sum(binomial_tail(cameras - 1, j * seat.min_gap_us / gap_us, least) for j, least in enumerate(needed, 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("spec", type=argparse.FileType(), help="of one seat, as JSON")
    parser.add_argument("--cameras", type=int, required=True)
    parser.add_argument("--gap-us", type=int, required=True, help="the least time between two frames of one camera")
    parser.add_argument("--max-miss", type=float, default=1e-4, help="the share of frames that may be beyond the rate")
    options = parser.parse_args()
    try:
        spec = json.load(options.spec)
        name, seat = spec["id"], Seat(int(spec["trigger"]["min_gap_us"]), int(spec["trigger"].get("burst", 1)))
    except (ValueError, KeyError, TypeError) as error:
        parser.error(f"{options.spec.name} is no spec with an id and a trigger: {error!r}")
    if min(options.cameras, *seat) < 1 or options.cameras > 10**6 or options.gap_us < seat.min_gap_us:
        parser.error("give 1 to 1,000,000 cameras, and a gap that is no shorter than the seat's")
    for seats in range(1, MOST_SEATS + 1):
        if (chance := bound(options.cameras, options.gap_us, seats, seat)) <= options.max_miss:
            print(f"{seats} seats; a frame is beyond their rate with a chance of at most {chance:.2g}", file=sys.stderr)
            return json.dump([{**spec, "id": f"{name}-{number}"} for number in range(seats)], sys.stdout)
    parser.error(f"that needs more than {MOST_SEATS} seats")


if __name__ == "__main__":
    main()
