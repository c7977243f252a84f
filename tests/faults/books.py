"""The capacity rule of docs/model.md: what each slot and each node's memory can hold, and what chains put there."""
from collections import Counter, defaultdict
from fractions import Fraction
from math import floor, inf

from history import covered, fallbacks, spec_of

MEMORY = "memory"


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
        nodes = [hop["node"] for hop in grant["hops"] if "node" in hop]
        for index, (node, stage) in enumerate(zip(nodes, spec_of(status, grant)["stages"])):
            yield node, stage.get("program", (status["id"], index)), stage.get("memory_mb", 0)


class Books:
    """A place is a resource and one of its slots. Memory has no slots, so it has the one place None."""

    def __init__(self, plant):
        self._slot_us, self._cycle_us = plant["slot_us"], plant["cycle_us"]
        self._slots = plant.get("hyperperiod_us", self._cycle_us) // self._slot_us
        self._granted = Counter()
        self._drawn = defaultdict(Counter)  # place -> part -> what its failure would draw there
        self._loaded = defaultdict(dict)  # node -> chain -> its programs there, each with its memory
        self._entries = {}

    def enter(self, status):
        """Replaces what the chain held, and gives the places in which it holds something now."""
        chain = status["id"]
        granted, drawn, programs = self._entries.get(chain, ({}, {}, []))
        self._granted.subtract(granted)
        for (place, part), amount in drawn.items():
            self._drawn[place][part] -= amount
        for node, _, _ in programs:
            self._loaded[node].pop(chain, None)

        own = self._footprint(status, status["grants"])
        granted, drawn, programs = self._entries[chain] = self._wrapped(own), {}, list(_programs(status))
        self._granted.update(granted)
        for part in set().union(*map(covered, fallbacks(status))):
            wanted = self._footprint(status, [one for one in fallbacks(status) if part in covered(one)])
            for place, amount in self._wrapped(wanted - own).items():
                drawn[place, part] = amount
                self._drawn[place][part] += amount
        for node, program, memory_mb in programs:
            self._loaded[node].setdefault(chain, []).append((program, memory_mb))
        return {*granted, *(place for place, _ in drawn), *(((node, MEMORY), None) for node, _, _ in programs)}

    def places(self):
        return {*self._granted, *self._drawn, *(((node, MEMORY), None) for node in self._loaded)}

    def held(self, place):
        (name, kind), _ = place
        if kind != MEMORY:
            return self._granted[place] + max(self._drawn.get(place, {}).values(), default=0)
        most = Counter()
        for programs in self._loaded[name].values():
            for program, memory_mb in programs:
                most[program] = max(most[program], memory_mb)
        return most.total()

    def _footprint(self, status, grants):
        """Where a chain's grants name one slot for the same instance, it holds the largest of their amounts."""
        shared = Counter()
        for grant in grants:
            period = spec_of(status, grant).get("period_us", self._cycle_us) // self._slot_us
            own = Counter()
            for hop in grant["hops"]:
                resource = (hop["link"], hop["from"]) if "link" in hop else (hop["node"], None)
                for first, count, amount in hop["runs"]:
                    for slot in range(first, first + count):
                        own[resource, period, grant["release_us"], slot] += amount
            shared |= own
        return shared

    def _wrapped(self, footprint):
        amounts = Counter()
        for (resource, period, _, slot), amount in footprint.items():
            for shifted in range(slot, slot + self._slots, period):
                amounts[resource, shifted % self._slots] += amount
        return amounts
