"""The capacity rule of docs/model.md: what each slot and each node's memory can hold, and what chains put there."""
from collections import Counter, defaultdict, namedtuple
from fractions import Fraction
from math import floor, inf

from checker import specs
from checker.statuses import covered, fallbacks, spec_of, with_reserved

MEMORY = "memory"
GRANTS = None  # in place of the part whose failure would draw it
Batch = namedtuple("Batch", "node program slots")  # the slots that 1, 2, ... frames take, up to its seats


def limits_of(plant):
    """By resource: a link with the node that sends on it, an edge node with None, or one with MEMORY."""
    limits = {}
    for node in plant["nodes"]:
        if node["kind"] == "edge":
            limits[node["id"], None], limits[node["id"], MEMORY] = node["lanes"], node.get("memory_mb", inf)
    for link in plant["links"]:
        share = Fraction(str(link["mbps"])) * Fraction(str(link.get("reservable", 1)))
        limits[link["id"], link["a"]] = limits[link["id"], link["b"]] = floor(share * plant["slot_us"] / 8)
    return limits


def _programs(status):
    """A stage that names no program shares with no other chain."""
    for grant in status["grants"] + fallbacks(status):
        for node, index, stage in specs.jobs(spec_of(status, grant), grant):
            yield node, stage.get("program", (status["id"], index)), stage.get("memory_mb", 0)


class Books:
    """A place is a resource and one of its slots. Memory has no slots, so it has the one place None."""

    def __init__(self, plant):
        self._slot_us, self._cycle_us = plant["slot_us"], plant["cycle_us"]
        self._slots = plant.get("hyperperiod_us", self._cycle_us) // self._slot_us
        self._nodes = {node["id"]: node for node in plant["nodes"]}
        self._booked = defaultdict(Counter)  # place -> GRANTS or a part -> amount
        self._seated = defaultdict(Counter)  # a batch and its first slot -> GRANTS or a part -> frames
        self._loaded = defaultdict(dict)  # node -> chain -> its programs there, each with its memory
        self._entries = {}

    def enter(self, status):
        """Replaces what the chain held, and gives the places in which it holds something now."""
        chain, status = status["id"], with_reserved(status)
        amounts, programs = self._entries.get(chain, ({}, []))
        self._add(amounts, -1)
        for node, _, _ in programs:
            self._loaded[node].pop(chain, None)

        own = self._footprint(status, status["grants"])
        amounts, programs = self._entries[chain] = {GRANTS: self._wrapped(own)}, list(_programs(status))
        for part in set().union(*map(covered, fallbacks(status))):
            wanted = self._footprint(status, [one for one in fallbacks(status) if part in covered(one)])
            amounts[part] = self._wrapped(wanted - own)
        for node, program, memory_mb in programs:
            self._loaded[node].setdefault(chain, []).append((program, memory_mb))
        return self._add(amounts, 1) | {((node, MEMORY), None) for node, _, _ in programs}

    def places(self):
        return {*self._booked, *(((node, MEMORY), None) for node in self._loaded)}

    def held(self, place):
        (name, kind), _ = place
        if kind != MEMORY:
            booked = self._booked[place]
            return booked[GRANTS] + max((booked[part] for part in booked if part is not GRANTS), default=0)
        most = Counter()
        for programs in self._loaded[name].values():
            for program, memory_mb in programs:
                most[program] = max(most[program], memory_mb)
        return most.total()

    def _add(self, amounts, sign):
        places = set()
        for part, some in amounts.items():
            for place, amount in some.items():
                if isinstance(place[0], Batch):
                    self._book_batch(place, -1)
                    self._seated[place][part] += sign * amount
                    places |= self._book_batch(place, 1)
                else:
                    self._booked[place][part] += sign * amount
                    places.add(place)
        return places

    def _book_batch(self, where, sign):
        """A part draws what its fallbacks' frames add to those of the grants."""
        (batch, first), seated = where, self._seated[where]
        places = [((batch.node, None), (first + slot) % self._slots) for slot in range(batch.slots[-1])]
        granted = _lanes(batch, seated[GRANTS])
        for part, frames in seated.items():
            taken = granted if part is GRANTS else _lanes(batch, seated[GRANTS] + frames) - granted
            for slot, lanes in taken.items():
                self._booked[places[slot]][part] += sign * lanes
        return set(places)

    def _footprint(self, status, grants):
        """Where a chain's grants name one slot for one instance's same message, it holds the largest amount."""
        shared = Counter()
        for grant in grants:
            spec, own = spec_of(status, grant), Counter()
            period = spec.get("period_us", self._cycle_us) // self._slot_us
            for hop, _, message in specs.hops(grant):
                if "links" in hop:
                    continue  # a segment holds no slots (ports.py)
                what, runs = (hop["link"], hop["from"]) if "link" in hop else (hop["node"], None), hop["runs"]
                if hop.get("seats", 1) > 1:
                    stage = spec["stages"][message]
                    slots = specs.job_slots(stage, self._nodes[hop["node"]], self._slot_us)[:hop["seats"]]
                    what, runs = Batch(hop["node"], stage["program"], slots), [(runs[0][0], 1, 1)]
                for first, count, amount in runs:
                    for slot in range(first, first + count):
                        own[what, period, grant["release_us"], message, slot] += amount
            shared |= own
        return shared

    def _wrapped(self, footprint):
        amounts = Counter()
        for (what, period, _, _, slot), amount in footprint.items():
            for shifted in range(slot, slot + self._slots, period):
                amounts[what, shifted % self._slots] += amount
        return amounts


def _lanes(batch, frames):
    """By slot from its first. Frames fill one batch after another, each as long as its own number needs."""
    seats = len(batch.slots)
    return Counter(slot for full in range(0, frames, seats)
                   for slot in range(batch.slots[min(frames - full, seats) - 1]))
