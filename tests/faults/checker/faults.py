"""The faults of a record and the stalls of its hosts, indexed by what they can explain."""
from bisect import bisect_left, bisect_right
from collections import defaultdict
from math import ceil, inf

from checker import specs
from checker.statuses import fallbacks, parts_of, spec_of

# Any other `how` means that its controllers, nodes and links are down. Under these they may work or not, so they
# excuse a repair and demand none. A bad link loses or delays more than any chain can bear.
PARTIAL = ("partial cut", "slow disk", "lossy", "bad link", "clock step")
# These name no part, and excuse only what a rule says:
WALL_CLOCK = "wall clock"  # some processes' wall clocks are wrong
DEAF = "management cut"  # the agent of its `deaf_nodes` cannot reach the controllers
FAINT = "faint"  # its `faint_links` lose or delay more than real frames can bear, but not more than simulated ones
# A fault of an attached program has `program`, with its role, node and name.

# For so long after a fault has ended, the controllers may still be acting on it.
SETTLING_S = 2.5
# The least stalls of an agent that can cause a link to be reported, a part to fail, and simulated frames to be dropped.
# A link is reported after 44 ms of silence, and up to 10 ms of those pass between two keep-alives anyway.
# A frame is dropped when it is 250 ms late, and each of its hops can add a tick of 10 ms to a stall.
SUSPECT_S, FAILED_S, DROPPED_S = 0.034, 0.89, 0.18
# And that of an agent or a program which can make a real frame miss a hop that allows 25 ms.
REAL_FRAME_S = 0.015


def periods_in(stalls, least_s, period_s):
    """How many have begun during those stalls that are at least so long."""
    spans = []
    for start, end in sorted((one["at"] - one["seconds"], one["at"]) for one in stalls if one["seconds"] >= least_s):
        if spans and start <= spans[-1][1]:
            spans[-1][1] = max(spans[-1][1], end)
        else:
            spans.append([start, end])
    return sum(ceil((end - start) / period_s) for start, end in spans)


def begun(fault):
    """The earliest moment at which it can have taken hold."""
    return fault.get("begun", fault["start"])


def targets(fault):
    """The parts that it hits. A stage is part of its node, for the chains that run it there."""
    return parts_of(fault) or ([fault["program"]["node"]] if "program" in fault else [])


def describe(fault):
    whom = fault["program"] if "program" in fault else parts_of(fault)[:4] or fault["controllers"]
    return f"the {fault['how']} of {whom} at {begun(fault):.2f}"


def _joined(faults):
    """Each end of a link records its own share of one scene's fault."""
    joined = {}
    for index, fault in enumerate(faults):
        key = (fault["scene"], *fault["links"]) if "scene" in fault and fault["links"] else index
        other = joined.get(key, fault)
        joined[key] = fault | {"begun": min(begun(fault), begun(other)), "start": max(fault["start"], other["start"]),
                               "end": min(fault["end"], other["end"])}
    return joined.values()


class Faults:
    def __init__(self, history):
        self._history = history
        self.all = sorted(_joined(history.entries["fault"]), key=begun)
        self.of_controllers = [fault for fault in self.all if fault["controllers"]]
        self.in_plant = [fault for fault in self.all if targets(fault)]
        self._outages = list(self._find_outages())
        self.no_majority = list(self._find_lost_majorities())
        self._stalls = sorted(history.entries["stall"], key=lambda stall: stall["at"])
        self._longest_stall_s = max((stall["seconds"] for stall in self._stalls), default=0)

    def _find_outages(self):
        """When each controller did not work: from a fault until it has answered a read again."""
        reads = defaultdict(list)
        for call in sorted(self._history.entries["call"], key=lambda call: call["start"]):
            if call["method"] == "GET" and call["path"].startswith("/v1/chains/") and call["code"] in (200, 404):
                reads[call["to"]].append(call)
        for fault in self.of_controllers:
            for index in fault["controllers"]:
                first = bisect_right(reads[index], fault["end"], key=lambda call: call["start"])
                yield index, begun(fault), reads[index][first]["end"] if first < len(reads[index]) else inf

    def _find_lost_majorities(self):
        """The one that works need not be the same throughout."""
        moments = sorted({moment for _, *span in self._outages for moment in span})
        for start, end in zip(moments, moments[1:]):
            down = {index for index, since, until in self._outages if since <= start < until}
            if 2 * len(down) >= self._history.begin["controllers"]:
                yield start, end

    def majority_works(self, start, end):
        return not any(since < end and start < until for since, until in self.no_majority)

    def settled_at(self, time):
        """When a majority of the controllers has had the time to act on what happened then."""
        for since, until in self.no_majority:
            if since < time + SETTLING_S:
                time = max(time, until)
        return time + SETTLING_S

    def during(self, start, end, how=None, after=SETTLING_S):
        return [fault for fault in self.all
                if how in (None, fault["how"]) and begun(fault) <= end and start <= fault["end"] + after]

    def clocks_were_true(self, start, end):
        return not self.during(start, end, WALL_CLOCK, after=0.1)

    def hits(self, fault, status, grant, sink=None):
        """Whether the grant needs what failed, or needs it for that sink."""
        paths, spec = self._history.paths, spec_of(status, grant)
        if set(targets(fault)).isdisjoint(paths.way_to(grant, sink) if sink else paths.parts(grant)):
            return False
        if not (program := fault.get("program")):
            return True
        if program["role"] != "stage":
            return program["name"] == status["id"]
        return spec.get("attached", False) and any(
            (node, stage.get("program")) == (program["node"], program["name"])
            for node, _, stage in specs.jobs(spec, grant))

    def touching(self, chain_id, start, end, sink=None, spec=None):
        """The faults on the chain's paths, or on those of that spec, that may have had an effect in that time."""
        return [fault for fault in self.in_plant
                if begun(fault) <= end and start <= self.settled_at(fault["end"]) and any(
                    self.hits(fault, status, grant, sink) for status in
                    self._history.story(chain_id, min(start, begun(fault)), end) for grant in status["grants"]
                    if spec in (None, spec_of(status, grant)))]

    def deaf_on(self, statuses, start, end):
        """The faults that kept an agent on a path of these statuses from the controllers."""
        paths, parts = self._history.paths, self.parts_under(statuses)
        # A device lives in the agent of a switch that its frames need not pass.
        parts = parts.union(*(paths.neighbours(part) for part in parts
                              if paths.nodes.get(part, {}).get("kind") == "device"))
        return [fault for fault in self.during(start, end, DEAF) if not parts.isdisjoint(fault["deaf_nodes"])]

    def parts_under(self, statuses):
        return set().union(*(self._history.paths.parts(grant) for status in statuses
                             for grant in status["grants"] + fallbacks(status)))

    def _stalls_in(self, start, end):
        first, last = (bisect_left(self._stalls, time, key=lambda stall: stall["at"])
                       for time in (start, end + self._longest_stall_s))
        return [stall for stall in self._stalls[first:last] if stall["at"] - stall["seconds"] <= end]

    def stalls_on(self, statuses, start, end, of=("agent",)):
        """Those of the processes on a path of these statuses."""
        parts = self.parts_under(statuses)
        return [stall for stall in self._stalls_in(start, end)
                if stall["of"] in of and not parts.isdisjoint(stall["nodes"])]

    def stall_on(self, statuses, start, end, of=("agent",)):
        return max((stall["seconds"] for stall in self.stalls_on(statuses, start, end, of)), default=0)

    def delay_of(self, statuses, start, end):
        """How much later stalls can have made a decision about these chains."""
        others = (stall["seconds"] for stall in self._stalls_in(start, end) if stall["of"] not in ("agent", "program"))
        return self.stall_on(statuses, start, end) + max(others, default=0)
