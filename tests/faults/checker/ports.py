"""The capacity rules of docs/switches.md for segments.

Rates are in bytes a slot.
"""
from collections import Counter, defaultdict, namedtuple
from fractions import Fraction
from itertools import chain
from math import ceil, inf

from checker import specs
from checker.books import limits_of
from checker.statuses import fallbacks, spec_of

Flow = namedtuple("Flow", "rate frame lag_us keep_alive_bytes counts_frames")
# `queue_us` is a total, or a list with a time for each port. The flow is as it leaves the sender.
Segment = namedtuple("Segment", "pacer ports queue queue_us flow")
# The flows of one class that come over one link, which passes at most `head` at once and then `line` in each slot.
Input = namedtuple("Input", "flows burst rate head line left_with")
# Of one queue: the bytes that leave from a frame's coming until it has left, that time, and the burst of its output.
Worst = namedtuple("Worst", "ahead stay_us output")
ROUNDING = 1e-6  # of a byte


class Cabling:
    def __init__(self, plant):
        self.nodes = {node["id"]: node for node in plant["nodes"]}
        self.links = {link["id"]: link for link in plant["links"]}
        self.profiles = plant.get("jitter", {})
        self.classes = ("large", "small") if "small_dscp" in plant else ("large",)
        self.mtu = plant.get("mtu", 1500)
        self.full_frame = self.mtu + 42
        self.neighbours = defaultdict(list)
        for link in plant["links"]:
            self.neighbours[link["a"]].append(link["b"])
            self.neighbours[link["b"]].append(link["a"])

    def hosts(self, node):
        hosts = self.nodes[node].get("host", [])
        return [hosts] if isinstance(hosts, str) else hosts

    def lacks_agent(self, node):
        return bool(self.nodes[node].get("passive") or self.hosts(node))

    def agent_of(self, node):
        if self.lacks_agent(node):
            return None
        if self.nodes[node]["kind"] != "device" or any(map(self.lacks_agent, self.neighbours[node])):
            return node
        return next((to for kind in ("switch", "edge") for to in self.neighbours[node]
                     if self.nodes[to]["kind"] == kind), node)

    def stops(self, hop):
        """The nodes that a segment or a single link passes, with both ends."""
        nodes = [hop["from"]]
        for name in specs.links(hop):
            link = self.links[name]
            nodes.append({link["a"]: link["b"], link["b"]: link["a"]}[nodes[-1]])
        return nodes

    def jitter_us(self, name):
        link = self.links[name]
        table = self.profiles[link["jitter"]]["table"] if link.get("jitter") else [(0, 0)]
        return Fraction(str(min(us for us, tail in table if tail == 0)))

    def crossing_us(self, name):
        return self.links[name].get("delay_us", 0) + self.jitter_us(name)

    def frames(self, spec, hop, message):
        """The number of full frames before the last one, and the last one's bytes on the wire.

        Agents put 154 bytes into each frame of an attached chain. A hosted device does not.
        """
        size, nodes = specs.booked_size(spec, message), self.stops(hop)
        if spec.get("attached") and not self.hosts(nodes[0]) and not self.hosts(nodes[-1]):
            size += 154 * max(-(-size // (self.mtu - 154)), 1)
        full = max(size - 1, 0) // self.mtu
        return full, max(size - self.mtu * full, 42) + 42


class Ports:
    """A port is a link with the node that sends on it. It has a queue for each class, and serves the small one first.

    A queue's level is the longest stay in it. Levels lengthen the lags at later ports and so depend on each other,
    also in circles. They begin at zero and rise until they all hold, or until one passes a limit.
    """

    def __init__(self, plant):
        self._cabling, self._limits, self._slot_us = Cabling(plant), limits_of(plant), plant["slot_us"]
        self._frame = self._cabling.full_frame
        self._jitters = {}  # by link
        self._rates = {}  # by port and class
        self._held = {}  # by port: the most bytes
        self._inputs = {}  # by port and the port before: the inputs of each class
        self._segments = []
        self._passing = defaultdict(list)  # port -> each segment that passes it, with the port's place in that

    def enter(self, status):
        cabling = self._cabling
        for grant in status["grants"] + fallbacks(status):
            for hop, _, message in specs.hops(grant):
                if "links" not in hop:
                    continue
                full, last = cabling.frames(spec_of(status, grant), hop, message)
                stops, tick_us = cabling.stops(hop), grant.get("tick_us", 10_000)
                keep_alive_bytes = 400 if tick_us >= 10_000 else 800 if tick_us >= 5_000 else 1_200
                flow = Flow(hop["runs"][0][2], self._frame if full else last,
                            cabling.nodes[hop["from"]].get("send_window_us", 250),
                            0 if any(map(cabling.hosts, stops)) else keep_alive_bytes, not cabling.hosts(hop["from"]))
                segment = Segment((status["id"], hop["from"], message, hop["pacer"]), list(zip(hop["links"], stops)),
                                  hop.get("class", "large"), hop["queue_us"], flow)
                self._segments.append(segment)
                for place, port in enumerate(segment.ports):
                    self._jitters[port[0]] = float(cabling.jitter_us(port[0]))
                    self._passing[port].append((segment, place))

    def _lag_us(self, segment, place, levels):
        """In a hosted device's own card, the time that its own lead takes to leave does not make it burstier."""
        ports, flow = segment.ports[:place], segment.flow
        if isinstance(segment.queue_us, list):
            stays = segment.queue_us[:place]
        else:
            stays = [levels[port, segment.queue] for port in ports]
            if ports and not flow.counts_frames:
                stays[0] = max(stays[0] - flow.lag_us * flow.rate / self._limits[ports[0]], 0)
        return flow.lag_us + sum(stays) + sum(self._jitters[link] for link, _ in ports)

    def _flows(self, port, levels):
        """By class and the port before. Segments that share a pacer count once, with the worst of their numbers."""
        by_pacer = {}
        for segment, place in self._passing[port]:
            key, flow = (segment.queue, segment.ports[place - 1] if place else None, segment.pacer), segment.flow
            known = by_pacer.get(key, flow)
            by_pacer[key] = Flow(max(known.rate, flow.rate), max(known.frame, flow.frame),
                                 max(known.lag_us, self._lag_us(segment, place, levels)),
                                 max(known.keep_alive_bytes, flow.keep_alive_bytes),
                                 known.counts_frames and known.frame == flow.frame)
        flows = {"small": defaultdict(list), "large": defaultdict(list)}
        for (queue, before, _), flow in by_pacer.items():
            flows[queue][before].append(flow)
        return flows

    def _input(self, before, queue, flows, outputs):
        """Where all of a queue's flows go on together, their burst is at most the one with which they left it."""
        burst = sum(flow.frame + flow.rate * flow.lag_us / self._slot_us for flow in flows)
        rate = sum(flow.rate for flow in flows)
        if before is None:
            return Input(flows, burst, rate, inf, 0, inf)  # no cable limits a sender's own frames
        line = self._cabling.links[before[0]]["mbps"] * self._slot_us / 8
        left_with = outputs[before, queue] if rate == self._rates[before, queue] else inf
        return Input(flows, min(burst, left_with), rate,
                     self._frame + line * self._jitters[before[0]] / self._slot_us, line, left_with)

    def _backlog(self, _port, inputs, served):
        """Each input brings the lesser of two lines, each a burst and a rate. The worst time is where two cross."""
        times = [(one.burst - one.head) / (one.line - one.rate) for one in inputs
                 if one.line > one.rate and one.burst > one.head]
        return max(sum(min(one.burst + one.rate * time, one.head + one.line * time) for one in inputs) - served * time
                   for time in [0, *times])

    def _brought_in_frames(self, flows, us):
        return sum(frame + rate * (lag_us + us) // (self._slot_us * unit) * unit
                   for rate, frame, lag_us, _, counts_frames in flows for unit in [frame if counts_frames else 1])

    def _backlog_of_frames(self, port, inputs, served):
        """The lesser of the backlog, and of what counting whole frames in 32 steps gives."""
        step_us = -(-4 * self._frame * self._slot_us // self._limits[port])
        step = step_us / self._slot_us
        even = self._backlog(port, inputs, served)
        most = sum(one.burst + one.rate * 32 * step for one in inputs) - served * 32 * step
        for steps in range(1, 33):
            if most >= even:
                return even
            come = sum(min(self._brought_in_frames(one.flows, steps * step_us), one.head + one.line * steps * step,
                           one.left_with + one.rate * steps * step) for one in inputs)
            most = max(most, come - served * (steps - 1) * step)
        return min(most, even)

    def _worst(self, port, levels, outputs, backlog):
        """For each class in use, and the most bytes that the port holds.

        A small frame waits for a large one that has begun, and a large one for all small. But the two classes together
        wait only for foreign bytes, and no cable brings them faster than its speed.
        """
        worst, served, cables = {}, self._limits[port], defaultdict(list)
        first = foreign = self._cabling.links[port[0]].get("other_bytes", self._frame)
        for queue, flows in self._flows(port, levels).items():
            if inputs := [self._input(before, queue, some, outputs) for before, some in flows.items()]:
                waits_for = max(first, self._frame) if queue == "small" else first
                ahead = backlog(port, inputs, served) + waits_for - ROUNDING
                burst, rate = sum(one.burst for one in inputs), self._rates[port, queue]
                spread = (waits_for + self._frame) / served + self._jitters[port[0]] / self._slot_us
                worst[queue] = Worst(ahead, ceil(ahead * self._slot_us / served), burst + rate * spread - ROUNDING)
                first, served = first + burst, served - rate
                for before, one in zip(flows, inputs):
                    cables[before].append(one)
        self._inputs[port] = cables
        ahead = max(one.ahead for one in worst.values())
        if len(worst) > 1:
            both = [Input([flow for one in own for flow in one.flows], sum(one.burst for one in own),
                          sum(one.rate for one in own), own[0].head, own[0].line, inf) for own in cables.values()]
            ahead = min(ahead, backlog(port, both, self._limits[port]) + foreign - ROUNDING)
        return worst, ahead + self._frame

    def _rate_faults(self):
        """Each flow between agents takes its keep-alives in each 10 ms of both directions, and 5% stays free."""
        flows = defaultdict(list)
        for port in self._passing:
            for queue, inputs in self._flows(port, Counter()).items():
                flows[port] += (own := list(chain.from_iterable(inputs.values())))
                self._rates[port, queue] = sum(flow.rate for flow in own)
        for (name, at), own in flows.items():
            link, rate, capacity = self._cabling.links[name], sum(flow.rate for flow in own), self._limits[name, at]
            taken = sum(flow.keep_alive_bytes for end in "ab" for flow in flows.get((name, link[end]), []))
            if rate > capacity:
                yield f"link {name} from {at} has a rate of {rate}, and holds {capacity}"
            elif (8 * (rate / self._slot_us + taken / 10_000) > 0.95000001 * link["mbps"]
                  and not any(self._cabling.hosts(link[end]) for end in "ab")):
                yield f"link {name} from {at} leaves no room for keep-alives"

    def _time_faults(self, levels):
        for pacer, ports, queue, queue_us, _ in self._segments:
            stays = [levels[port, queue] for port in ports]
            if not isinstance(queue_us, list):
                if sum(stays) > queue_us:
                    yield f"{pacer[0]} allows {queue_us} us from {pacer[1]}, and its queues can take {sum(stays)}"
                continue
            for (link, at), stay_us, allowed_us in zip(ports, stays, queue_us):
                if stay_us > allowed_us:
                    yield f"link {link} from {at} can hold a frame for {stay_us} us"

    def _held_together(self, ports):
        """What a switch holds has come over its cables in the last so many slots, or is left of what waited then.

        That is least at a time at which one of the ports has just sent all that can wait in it.
        A port can always hold a frame that is leaving, or a foreign burst that has just come.
        """
        cables = defaultdict(list)
        kept = {port: max(self._cabling.links[port[0]].get("other_bytes", 0), self._frame) for port in ports}
        for port in ports:
            for before, inputs in self._inputs[port].items():
                cables[before] += inputs
        lines = [(sum(one.burst for one in own), sum(one.rate for one in own), own[0].head, own[0].line)
                 for own in cables.values()]
        return min(sum(self._held[port] for port in ports), *(
            sum(min(burst + rate * time, head + line * time) for burst, rate, head, line in lines)
            + sum(max(self._held[port] - self._limits[port] * time, kept[port]) for port in ports) - ROUNDING
            for time in [(self._held[port] - kept[port]) / self._limits[port] for port in ports]))

    def _ports_by_node(self):
        ports = defaultdict(list)
        for port in self._held:
            ports[port[1]].append(port)
        return ports

    def _memory_faults(self):
        for (link, at), held in self._held.items():
            if held > self._cabling.nodes[at].get("port_buffer_bytes", inf):
                yield f"link {link} from {at} can queue {held:.0f} bytes"
        for at, ports in self._ports_by_node().items():
            memory = self._cabling.nodes[at].get("buffer_bytes", inf)
            if sum(self._held[port] for port in ports) > memory and (held := self._held_together(ports)) > memory:
                yield f"switch {at} can queue {held:.0f} bytes"

    def _queue_faults(self, backlog, levels):
        self._held, outputs, stale = {}, Counter(), set(self._passing)
        while stale:
            for port in [port for port in self._passing if port in stale]:
                stale.remove(port)
                worst, self._held[port] = self._worst(port, levels, outputs, backlog)
                for queue, (_, stay_us, output) in worst.items():
                    if stay_us > levels[port, queue] or output > outputs[port, queue] + 0.01:
                        levels[port, queue], outputs[port, queue] = max(stay_us, levels[port, queue]), output
                        stale.update(later for segment, place in self._passing[port]
                                     for later in segment.ports[place + 1:])
            if faults := [*self._time_faults(levels), *self._memory_faults()]:
                return list(dict.fromkeys(faults))
        return []

    def faults(self):
        if faults := list(self._rate_faults()):
            return faults  # a queue that is filled faster than it is served has no level
        # Even flows are much quicker to work out, and mostly enough.
        return self._queue_faults(self._backlog, Counter()) and self._queue_faults(self._backlog_of_frames, Counter())

    def least_allowances(self):
        """The least total that each segment could state, in the order of their entering. There must be no fault."""
        assert not self.faults()
        self._queue_faults(self._backlog_of_frames, levels := Counter())
        return [sum(levels[port, segment.queue] for port in segment.ports) for segment in self._segments]

    def least_memories(self):
        """By node, the least `port_buffer_bytes` that it could state. There must be no fault."""
        self.least_allowances()
        memories = Counter()
        for (_, at), held in self._held.items():
            memories[at] = max(memories[at], ceil(held))
        return memories

    def least_shared_memory(self, switch):
        """The least `buffer_bytes` that it could state, and the sum of its ports' worst. There must be no fault."""
        self.least_allowances()
        ports = self._ports_by_node()[switch]
        return ceil(self._held_together(ports)), ceil(sum(self._held[port] for port in ports))
