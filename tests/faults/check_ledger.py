"""Checks that need only the event streams: one order, no gap, told revocations, no overbooking, usable grants."""
from collections import Counter
from fractions import Fraction
from math import ceil, floor

from history import Violation, is_live, new_grants, same_status

STATES = ("admitted", "running", "displaced", "revoked", "retired")


def streams_agree(history):
    position = {watch["stream"]: watch["after"] for watch in history.entries["watch"]}
    for event in history.entries["event"]:
        stream, line = event["stream"], event["line"]
        before = position[stream]
        position[stream] = revision = line.get("revision", before)
        if revision != before + ("id" in line):
            yield Violation("no gap", f"stream {stream} went from revision {before} to {revision}")
        if "id" in line and not same_status(line, history.events[revision]):
            yield Violation("one order", f"stream {stream} tells another revision {revision} than an earlier one")
    untold = [revision for revision in range(history.first + 1, history.last) if revision not in history.events]
    if untold:
        yield Violation("no gap", f"no stream told {len(untold)} revisions, from {untold[0]} on")


def statuses_are_whole(history):
    for before, status in history.transitions():
        state, where = status["state"], f"{status['id']} at revision {status['revision']}"
        if state not in STATES:
            yield Violation("contract", f"{where} has the state {state}")
        if state in ("displaced", "revoked") and not (status.get("reason") and status.get("message")):
            yield Violation("revocations are told", f"{where} is {state} without a reason and a message")
        if state == "revoked" and status["grants"]:
            yield Violation("revocations are told", f"{where} is revoked, yet holds budget")
        if state == "revoked" and not is_live(before):
            yield Violation("one order", f"{where} is revoked, but was not live")
        if state in ("admitted", "running") and all("spec" in grant for grant in status["grants"]):
            yield Violation("admitted is saved", f"{where} is {state} without a grant for its spec")


class Capacity:
    """The capacity rule of docs/model.md: what each slot of each resource can hold, and what a grant puts there."""

    def __init__(self, plant):
        self.slot_us, self.cycle_us = plant["slot_us"], plant["cycle_us"]
        self.slots = plant.get("hyperperiod_us", self.cycle_us) // self.slot_us
        self.limits = {(node["id"], None): node["lanes"] for node in plant["nodes"] if node["kind"] == "edge"}
        for link in plant["links"]:
            amount = floor(Fraction(str(link["mbps"])) * self.slot_us / 8 * Fraction(str(link.get("reservable", 1))))
            self.limits[link["id"], link["a"]] = self.limits[link["id"], link["b"]] = amount

    def use(self, status):
        """Where a chain's grants name one slot for the same instance, it holds the largest of their amounts."""
        shared = Counter()
        for grant in status["grants"]:
            period = grant.get("spec", status["spec"]).get("period_us", self.cycle_us) // self.slot_us
            own = Counter()
            for hop in grant["hops"]:
                resource = (hop["link"], hop["from"]) if "link" in hop else (hop["node"], None)
                for first, count, amount in hop["runs"]:
                    for slot in range(first, first + count):
                        own[resource, period, grant["release_us"], slot] += amount
            shared |= own
        amounts = Counter()
        for (resource, period, _, slot), amount in shared.items():
            for shifted in range(slot, slot + self.slots, period):
                amounts[resource, shifted % self.slots] += amount
        return amounts


def _limits_over_time(history):
    """One client changes the plant. Between its request and the answer, the old or the new plant may be in force."""
    limits = Capacity(history.plant).limits
    for change in history.accepted("/v1/plant"):
        before, limits = limits, Capacity(change.body).limits
        yield history.revision_at(change.start) + 0.5, {name: max(before[name], limits[name]) for name in limits}
        yield change.answer["reply"]["revision"] + 0.5, limits


def nothing_is_overbooked(history):
    steps = [(history.first, status, None) for status in history.begin["ledger"]["chains"]]
    steps += [(revision, status, None) for revision, status in history.events.items()]
    steps += [(revision, None, limits) for revision, limits in _limits_over_time(history)]
    capacity, held, total = Capacity(history.plant), {}, Counter()
    limits = capacity.limits
    for revision, status, new_limits in sorted(steps, key=lambda step: step[0]):
        if new_limits:
            limits, changed = new_limits, total
        else:
            total.subtract(held.get(status["id"], {}))
            held[status["id"]] = changed = capacity.use(status)
            total.update(changed)
        for resource, slot in changed:
            if total[resource, slot] > limits[resource]:
                yield Violation("no overbooking", f"revision {floor(revision)} has {total[resource, slot]} in slot "
                                f"{slot} of {resource}, which holds {limits[resource]}")
                break


def cordoned_nodes_get_no_grant(history):
    for begun, ended in history.maintenance():
        since = begun.answer["reply"]["revision"]
        for revision in range(since + 1, history.last + 1):
            if revision not in history.events or ended and history.told_at[revision] > ended.start:
                break
            status = history.events[revision]
            for grant in new_grants(history.status_at(status["id"], revision - 1), status):
                if any(hop.get("node") in begun.body["nodes"] for hop in grant["hops"]):
                    yield Violation("maintenance", f"revision {revision} grants a node that {begun} had cordoned")


class Walk:
    """Carries one message along a grant with no jitter at all. Any grant with a proof must survive that."""

    def __init__(self, plant):
        self.slot_us, self.clock_error_us = plant["slot_us"], plant.get("clock_error_us", 0)
        self.links = {link["id"]: link for link in plant["links"]}
        self.limits = Capacity(plant).limits
        self.nodes = {node["id"]: node for node in plant["nodes"]}

    def fault(self, spec, grant):
        at, time_us, size, stages = spec["source"], grant["release_us"], spec["bytes"], list(spec["stages"])
        may_send = True
        for hop in grant["hops"]:
            ready = ceil(time_us / self.slot_us)
            if "link" in hop:
                link = self.links[hop["link"]]
                if hop["from"] != at or at not in (link["a"], link["b"]) or not may_send:
                    return f"cannot take {link['id']} from {at}"
                done = self._sent(hop["runs"], ready, size, self.limits[link["id"], at])
                at = link["b"] if at == link["a"] else link["a"]
                may_send, delay_us = self.nodes[at]["kind"] == "switch", link.get("delay_us", 0) + self.clock_error_us
            else:
                if hop["node"] != at or not stages or not self._may_run(stages[0], self.nodes[at]):
                    return f"has no stage that may run on {hop['node']}"
                stage = stages.pop(0)
                done = self._computed(hop["runs"], ready, ceil(self._wcet_us(stage, self.nodes[at]) / self.slot_us))
                size, may_send, delay_us = stage["out_bytes"], True, 0
            if done is None:
                return f"has too little budget on {hop.get('link') or hop['node']}"
            time_us = done * self.slot_us + delay_us
        if at != spec["sink"] or stages:
            return f"ends at {at} with {len(stages)} stages to go"
        return "misses its deadline" if time_us - grant["release_us"] > spec["deadline_us"] else None

    @staticmethod
    def _may_run(stage, node):
        has_labels = set(stage.get("needs", [])) <= set(node.get("labels", []))
        return has_labels and (not stage.get("on") or node["id"] in stage["on"])

    @staticmethod
    def _wcet_us(stage, node):
        stated = [us for label, us in stage.get("wcet_us_on", {}).items() if label in node.get("labels", [])]
        return max(stated, default=stage["wcet_us"])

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


def grants_can_deliver(history):
    """Which slots are held whole depends on a link's speed, so a grant is tried on each plant that was in force."""
    walks = [Walk(plant) for plant in (history.plant, *(change.body for change in history.accepted("/v1/plant")))]
    for status in history.events.values():
        for grant in status["grants"]:
            spec = grant.get("spec", status["spec"])
            if all(walk.fault(spec, grant) for walk in walks):
                yield Violation("on time", f"a grant of {status['id']} at revision {status['revision']} "
                                f"{walks[0].fault(spec, grant)}")


CHECKS = [streams_agree, statuses_are_whole, nothing_is_overbooked, cordoned_nodes_get_no_grant,
          grants_can_deliver]
