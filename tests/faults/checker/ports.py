"""The capacity rules of docs/switches.md for segments, and of docs/programs.md for what agents carry.

Rates are in bytes a slot and times in slots, all as exact fractions.
"""
from collections import Counter, defaultdict, namedtuple
from fractions import Fraction
from math import inf

from checker import specs
from checker.books import limits_of
from checker.statuses import fallbacks, spec_of

Flow = namedtuple("Flow", "rate frames lag_us queue_us keep_alive_bytes is_hosted")


class Cabling:
    def __init__(self, plant):
        self.nodes = {node["id"]: node for node in plant["nodes"]}
        self.links = {link["id"]: link for link in plant["links"]}
        self.profiles = plant.get("jitter", {})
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

    def crossing_us(self, name):
        link = self.links[name]
        table = self.profiles[link["jitter"]]["table"] if link.get("jitter") else [(0, 0)]
        return link.get("delay_us", 0) + Fraction(str(min(us for us, tail in table if tail == 0)))

    def frames(self, spec, hop, message):
        """The number of full frames before the last one, and the last one's bytes on the wire.

        Agents put 154 bytes into each frame of an attached chain. A hosted device does not.
        """
        size, nodes = specs.size(spec, message), self.stops(hop)
        if spec.get("attached") and not self.hosts(nodes[0]) and not self.hosts(nodes[-1]):
            size += 154 * max(-(-size // (self.mtu - 154)), 1)
        full = max(size - 1, 0) // self.mtu
        return full, max(size - self.mtu * full, 42) + 42


class Ports:
    """A port is a link with the node that sends on it."""

    def __init__(self, plant):
        self._cabling, self._limits, self._slot_us = Cabling(plant), limits_of(plant), plant["slot_us"]
        self._frame = self._cabling.full_frame
        self._flows = defaultdict(dict)  # port -> the link before it and a pacer -> flow

    def enter(self, status):
        for grant in status["grants"] + fallbacks(status):
            for hop, _, message in specs.hops(grant):
                if "links" in hop:
                    full, last = self._cabling.frames(spec_of(status, grant), hop, message)
                    self._add((status["id"], hop["from"], message, hop["pacer"]), hop, self._frame if full else last,
                              grant.get("tick_us", 10_000))

    def _add(self, pacer, hop, frame, tick_us):
        lag_us, before = self._cabling.nodes[hop["from"]].get("send_window_us", 250), None
        joins_agents = not any(map(self._cabling.hosts, self._cabling.stops(hop)))
        keep_alive_bytes = (400 if tick_us >= 10_000 else 800 if tick_us >= 5_000 else 1_200) * joins_agents
        for link, at, queue_us in zip(hop["links"], self._cabling.stops(hop), hop["queue_us"]):
            known = self._flows[link, at].get((before, pacer), Flow(0, frozenset(), 0, inf, 0, False))
            self._flows[link, at][before, pacer] = Flow(max(known.rate, hop["runs"][0][2]), known.frames | {frame},
                                                        max(known.lag_us, lag_us), min(known.queue_us, queue_us),
                                                        max(known.keep_alive_bytes, keep_alive_bytes),
                                                        bool(self._cabling.hosts(hop["from"])))
            lag_us, before = lag_us + queue_us + self._cabling.crossing_us(link), link

    def _brought(self, flow, us, counts_frames=False):
        """The most that a flow brings in that time."""
        frame, more = max(flow.frames), Fraction(flow.rate * (flow.lag_us + us), self._slot_us)
        is_even = len(flow.frames) == 1 and not flow.is_hosted
        return frame + (more // frame * frame if counts_frames and is_even else more // 1 if counts_frames else more)

    def _line(self, link):
        """What a cable can pass at once, and then in each slot."""
        line = Fraction(str(self._cabling.links[link]["mbps"])) * self._slot_us / 8
        return self._frame + line * self._cabling.crossing_us(link) / self._slot_us, line

    def _backlog_of_frames(self, port):
        """The lesser of the backlog, and of what counting whole frames in 32 steps gives."""
        flows, capacity = self._flows[port], self._limits[port]
        step_us = -(-4 * self._frame * self._slot_us // capacity)
        sent = [Fraction(capacity * step_us * steps, self._slot_us) for steps in range(33)]
        backlogs = [sum(self._brought(flow, 32 * step_us) for flow in flows.values()) - sent[32]]
        for steps in range(1, 33):
            come = Counter()
            for (before, _), flow in flows.items():
                come[before] += self._brought(flow, steps * step_us, counts_frames=True)
            for before in come.keys() - {None}:
                head, line = self._line(before)
                come[before] = min(come[before], head + line * steps * step_us / self._slot_us)
            backlogs.append(sum(come.values()) - sent[steps - 1])
        return min(self._backlog(port), max(backlogs))

    def _backlog(self, port):
        """Each input brings the least of its lines, each a burst and a rate. The worst time is where two cross."""
        sums = defaultdict(lambda: (0, 0))
        for (before, _), flow in self._flows[port].items():
            burst, rate = sums[before]
            sums[before] = burst + self._brought(flow, 0), rate + flow.rate
        inputs, times = [], [0]
        for before, (burst, rate) in sums.items():
            inputs.append([(burst, rate)])
            if before is not None:
                head, line = self._line(before)
                inputs[-1].append((head, line))
                if line > rate and burst > head:
                    times.append((burst - head) / (line - rate))
        return max(sum(min(burst + rate * time for burst, rate in lines) for lines in inputs)
                   - self._limits[port] * time for time in times)

    def _lacks_room_for_keep_alives(self, name, rate):
        """Each flow between agents takes its bytes in each 10 ms of both directions, and 5% of the link stays free."""
        link = self._cabling.links[name]
        taken = sum(flow.keep_alive_bytes for end in "ab" for flow in self._flows.get((name, link[end]), {}).values())
        mbps = 8 * (Fraction(rate, self._slot_us) + Fraction(taken, 10_000))
        return mbps > 0.95000001 * link["mbps"] and not any(self._cabling.hosts(link[end]) for end in "ab")

    def faults(self):
        links = defaultdict(list)
        for link, at in self._flows:
            links[at].append(link)
        for at in links:
            if any(self._faults_at(at, links[at], self._backlog)):  # that is much quicker, and mostly enough
                yield from self._faults_at(at, links[at], self._backlog_of_frames)

    def _faults_at(self, at, links, backlog):
        memory, node = 0, self._cabling.nodes[at]
        for link in links:
            flows, capacity = self._flows[link, at], self._limits[link, at]
            if (rate := sum(flow.rate for flow in flows.values())) > capacity:
                yield f"link {link} from {at} has a rate of {rate}, and holds {capacity}"
                continue
            if self._lacks_room_for_keep_alives(link, rate):
                yield f"link {link} from {at} leaves no room for keep-alives"
            ahead = backlog((link, at)) + self._cabling.links[link].get("other_bytes", self._frame)
            if ahead * self._slot_us > capacity * min(flow.queue_us for flow in flows.values()):
                yield f"link {link} from {at} can hold a frame for {float(ahead * self._slot_us / capacity):.1f} us"
            if node.get("passive"):
                memory += ahead + self._frame
                if ahead + self._frame > node.get("port_buffer_bytes", inf):
                    yield f"link {link} from {at} can queue {float(ahead + self._frame):.0f} bytes"
        if memory > node.get("buffer_bytes", inf):
            yield f"switch {at} can queue {float(memory):.0f} bytes"


def _carried(plant, cabling, hop, size, period_us, instances):
    """The Mbit/s that one message in each period costs an agent.

    A frame rate has several instances in a period. Their runs follow one another, so together they cost one's speed.
    """
    mean, packets = Fraction(8 * (size + 32768), period_us), -(-size // (plant.get("mtu", 1500) - 154))
    sender, *_, receiver = (cabling.nodes[node] for node in cabling.stops(hop))
    if "links" not in hop or packets <= 1 or sender.get("host") or receiver.get("host"):
        return mean
    run_us, window_us = hop["runs"][0][1] * plant["slot_us"], sender.get("send_window_us", 250)
    parcels = min(packets, -(-2 * run_us // window_us)) if window_us else packets
    return max(mean, Fraction(8 * 32768, period_us) + Fraction(8 * (size + 2048 * parcels), run_us * instances))


def overloaded_agents(plant, statuses):
    cabling, mbps = Cabling(plant), Counter()
    for status in statuses:
        sent, listed = Counter(), Counter(grant.get("id") for grant in status["grants"] + fallbacks(status))
        for grant in status["grants"] + fallbacks(status):
            spec = spec_of(status, grant)
            instances = listed[grant.get("id")] if "rate_hz" in spec else 1
            for hop, _, message in specs.hops(grant) if spec.get("attached") else []:
                if "node" not in hop:
                    period_us, nodes = spec.get("period_us", plant["cycle_us"]), cabling.stops(hop)
                    for end in (0, -1) if cabling.agent_of(nodes[0]) != cabling.agent_of(nodes[-1]) else ():
                        key = (cabling.agent_of(nodes[end]), end, specs.links(hop)[end], message, period_us,
                               grant["release_us"], hop["runs"][0][0], hop.get("pacer"))
                        sent[key] = max(sent[key],
                                        _carried(plant, cabling, hop, specs.size(spec, message), period_us, instances))
        for (agent, *_), load in sent.items():
            mbps[agent] += load
    for agent, load in mbps.items():
        if agent is not None and load > cabling.nodes[agent].get("carry_mbps", 2500):
            yield f"the agent of {agent} carries {float(load):.0f} Mbit/s"
