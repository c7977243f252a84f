"""Carries one instance along a grant with no jitter at all. Any grant with a proof must survive that."""
from collections import namedtuple
from math import ceil

from checker import specs
from checker.books import limits_of
from checker.ports import Cabling
from checker.topology import may_run
from checker.trees import trees_by_link

Arrival = namedtuple("Arrival", "node message time_us may_leave")


class Stuck(Exception):
    pass


class Walk:
    def __init__(self, plant):
        self.plant = plant
        self.slot_us, self.clock_error_us = plant["slot_us"], plant.get("clock_error_us", 0)
        self.cabling, self.limits, self.trees = Cabling(plant), limits_of(plant), trees_by_link(plant)
        self.links, self.nodes = self.cabling.links, self.cabling.nodes

    def fault(self, spec, grant, wait_us):
        arrivals, senders = [], specs.senders(spec, specs.period_us(self.plant, spec))
        if "trigger" in spec and spec["period_us"] > spec["trigger"]["min_gap_us"]:
            return "has fewer instances than its triggers need"
        wait_us = max(wait_us, specs.trigger_wait_us(spec))
        try:
            for hop, after, message in specs.hops(grant):
                taken = [arrivals[index] for index in after]
                if not taken and message in senders:
                    taken = [Arrival(message, message, grant["release_us"] + senders[message], True)]
                take = self._compute if "node" in hop else self._cross if "link" in hop else self._pace
                arrivals.append(take(spec, hop, message, taken))
        except Stuck as stuck:
            return str(stuck)
        for sink, (message, deadline_us) in specs.sinks(spec).items():
            times = [one.time_us for one in arrivals if one[:2] == (sink, message)]
            if not times and sink not in grant.get("without", []):
                return f"does not bring {sink} its result"
            if times and wait_us + min(times) - grant["release_us"] > deadline_us:
                return f"misses the deadline of {sink}"
        return None

    def _cross(self, spec, hop, message, taken):
        link, at = self.links[hop["link"]], hop["from"]
        if [(one.node, one.may_leave) for one in taken] != [(at, True)] or at not in (link["a"], link["b"]):
            raise Stuck(f"cannot take {link['id']} from {at}")
        if self.cabling.lacks_agent(link["a"]) or self.cabling.lacks_agent(link["b"]):
            raise Stuck(f"holds slots on {link['id']}, where no agent keeps to them")
        ready = ceil(taken[0].time_us / self.slot_us)
        if not (done := self._sent(hop["runs"], ready, specs.booked_size(spec, message), self.limits[link["id"], at])):
            raise Stuck(f"has too little budget on {link['id']}")
        to = link["b"] if at == link["a"] else link["a"]
        return Arrival(to, message, done * self.slot_us + link.get("delay_us", 0) + self.clock_error_us,
                       self.nodes[to]["kind"] == "switch")

    def _pace(self, spec, hop, message, taken):
        """A host passes on what comes from its device, and what goes to it."""
        sender, *between, receiver = self.cabling.stops(hop)
        hosts = self.cabling.hosts
        if [one.node for one in taken] != [sender] or not (taken[0].may_leave or hosts(receiver)):
            raise Stuck(f"cannot start a segment from {sender}")
        passive = [bool(self.nodes[node].get("passive")) for node in (sender, receiver, *between)]
        if any(passive[:2]) or not all(passive[2:]) or not (between or hosts(sender) or hosts(receiver)):
            raise Stuck(f"has a segment from {sender} that does not lead across passive switches")
        if any(hosts(end) and other not in hosts(end) for end, other in ((sender, receiver), (receiver, sender))):
            raise Stuck(f"has a segment from {sender} that joins a hosted device to another node than its host")
        trees = frozenset.intersection(*(self.trees[link] for link in hop["links"]))
        turns_back = len({sender, receiver, *between}) < len(between) + 2
        if turns_back or not trees or hop.get("tree", min(trees)) != min(trees):
            raise Stuck(f"has a segment from {sender} that is not one of the switches' ways")
        queue = hop.get("class", "large")
        marked = [self.nodes[end].get("class", "large") for end in (sender, receiver) if hosts(end)]
        if queue not in self.cabling.classes or any(own != queue for own in marked):
            raise Stuck(f"has a segment from {sender} in a class that its packets will not be in")
        (first, count, _), = hop["runs"]
        need, arrival_us = self._paced(spec, hop, message)
        if max(first, ceil(taken[0].time_us / self.slot_us)) + need > first + count:
            raise Stuck(f"has too short a run from {sender}")
        return Arrival(receiver, message, arrival_us, self.nodes[receiver]["kind"] == "switch" or bool(hosts(sender)))

    def _paced(self, spec, hop, message):
        """The slots from a segment's first frame to its last, and the time by which its message has arrived."""
        (first, count, rate), = hop["runs"]
        queues_us = sum(hop["queue_us"]) if isinstance(hop["queue_us"], list) else hop["queue_us"]
        travel_us = queues_us + sum(map(self.cabling.crossing_us, hop["links"])) + self.clock_error_us
        return (-(-self.cabling.frames(spec, hop, message)[0] * self.cabling.full_frame // rate),
                (first + count) * self.slot_us + ceil(travel_us))

    def _compute(self, spec, hop, index, taken):
        node = self.nodes[hop["node"]]
        if index >= len(spec["stages"]) or not may_run(spec["stages"][index], node):
            raise Stuck(f"has no stage that may run on {node['id']}")
        stage, wanted = spec["stages"][index], specs.awaited(spec, index)
        come = {one.message for one in taken if one.node == node["id"]}
        if not come <= set(wanted) or len(come) < max(len(taken), stage.get("min_inputs", len(wanted))):
            raise Stuck(f"does not bring stage {index} its inputs")
        ready = ceil(max(one.time_us for one in taken) / self.slot_us)
        slots = specs.job_slots(stage, node, self.slot_us)[hop.get("seats", 1) - 1]
        if not (done := self._computed(hop["runs"], ready, slots)):
            raise Stuck(f"has too little budget on {node['id']}")
        return Arrival(node["id"], index, done * self.slot_us, True)

    @staticmethod
    def _sent(runs, ready, size, capacity):
        """A frame lies within one slot's amount, or within a series of slots that are held whole."""
        frames = [max(min(size - sent, 1500), 42) + 42 for sent in range(0, max(size, 1), 1500)]
        room, series_ends = 0, None
        for first, count, amount in runs:
            for slot in range(max(first, ready), first + count):
                room = amount + (room if amount == capacity and slot == series_ends else 0)
                series_ends = slot + 1 if amount == capacity else None
                while frames and frames[0] <= room:
                    room -= frames.pop(0)
                if not frames:
                    return slot + 1
        return None

    @staticmethod
    def _computed(runs, ready, slots):
        return next((max(first, ready) + slots for first, count, _ in runs
                     if max(first, ready) + slots <= first + count), None)
