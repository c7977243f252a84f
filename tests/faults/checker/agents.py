"""The rules of docs/programs.md and docs/internals/agents.md for what an agent can carry."""
from collections import Counter, defaultdict
from fractions import Fraction

from checker import specs
from checker.ports import Cabling
from checker.statuses import fallbacks, spec_of

DEFAULT_MACHINE = {"cores": 8, "turn_ns": 5_000, "message_ns": 5_000, "parcel_out_ns": 5_000, "parcel_in_ns": 3_000,
                   "byte_out_ps": 200, "byte_in_ps": 200, "byte_copied_ps": 45, "packet_ns": 200}
SHARE_OF_A_THREAD, SHARE_OF_THE_CORES = 0.55, 0.5
LARGE_BYTES, FULL_PARCEL_BYTES, KEEP_ALIVES_A_SECOND, WRITES_A_SECOND = 128 << 10, 55_000, 100, 8_000


class _Frames:
    """The work of one grant, as a Counter of nanoseconds a second for each kind of thread, and of "mbps"."""

    def __init__(self, plant, cabling, spec, instances):
        self.plant, self.cabling, self.spec = plant, cabling, spec
        self.period_us = spec.get("period_us", plant["cycle_us"])
        # A frame rate has several instances in a period. Their runs follow one another, and cost one's speed.
        self.instances = instances

    def turn(self, machine, copied=0):
        work = Counter(carrier=2 * machine["turn_ns"] * 1e6 / self.period_us)
        copy_ns = copied * machine["byte_copied_ps"] * 1e3 / self.period_us
        work += Counter(copiers=2.5 * copy_ns) if copied >= LARGE_BYTES else Counter(carrier=copy_ns)
        return work

    def mean_mbps(self, size):
        return Fraction(8 * (size + 32768), self.period_us)

    def message(self, machine, hop, size, way, far):
        packets, parcels, run_us = max(1, -(-size // (self.cabling.mtu - 154))), 1, self.period_us
        work = Counter(mbps=self.mean_mbps(size), carrier=machine["message_ns"] * 1e6 / self.period_us)
        if "links" in hop and packets > 1:
            run_us = hop["runs"][0][1] * self.plant["slot_us"]
            window_us = self.cabling.nodes[hop["from"]].get("send_window_us", 250)
            parcels = min(packets, -(-2 * run_us // window_us)) if window_us else packets
            run_us *= self.instances
            work["mbps"] = max(work["mbps"], self.mean_mbps(0) + Fraction(8 * (size + 2048 * parcels), run_us))
        further = max(parcels, -(-size // FULL_PARCEL_BYTES)) - 1
        has_wire = way == "in" and size >= LARGE_BYTES and machine["cores"] >= 2
        work["wire" if has_wire else "carrier"] += size * machine[f"byte_{way}_ps"] * 1e3 / run_us
        kind = "large" if way == "in" and size >= LARGE_BYTES else way
        work["parcels", far, kind], work["bytes", far, kind] = further * 1e6 / run_us, size * 1e6 / run_us
        work["card"] = packets * machine["packet_ns"] * 1e6 / run_us
        return work


class Agents:
    def __init__(self, plant, ledger):
        self.plant, self.cabling = plant, Cabling(plant)
        self.heard = {node: agent for agent in ledger.get("agents", []) for node in agent["nodes"]}
        self.work, self.neighbours = defaultdict(Counter), defaultdict(set)

    def _machine(self, node):
        return self.heard[node]["machine"] if node in self.heard else DEFAULT_MACHINE

    def _process(self, node):
        return self.heard[node]["nodes"][0] if node in self.heard else node

    def _ends(self, hop):
        """The agents before and after a link or a segment. None stands for a hosted device."""
        nodes = self.cabling.stops(hop)
        return self.cabling.agent_of(nodes[0]), self.cabling.agent_of(nodes[-1])

    def _is_copied_after(self, hop):
        return "node" in hop or None in self._ends(hop) or len(set(self._ends(hop))) == 1

    def _tasks(self, frames, grant):
        """Each with its hop, what tells it from the hop's other tasks, its node and its work."""
        hops = list(specs.hops(grant))
        followed = {index for _, after, _ in hops for index in after}
        copied = [specs.size(frames.spec, message) * self._is_copied_after(hop) for hop, _, message in hops]
        for index, (hop, after, message) in enumerate(hops):
            if "node" in hop:
                inputs = sum(copied[one] for one in after)
                yield hop, (message, "job"), hop["node"], frames.turn(self._machine(hop["node"]), inputs)
                continue
            size, (sender, receiver), links = specs.size(frames.spec, message), self._ends(hop), specs.links(hop)
            if not after:
                node = sender or receiver
                yield hop, (message, "source"), node, frames.turn(self._machine(node))
            if index not in followed:
                node = receiver or sender
                yield hop, (message, "sink", links[-1]), node, frames.turn(self._machine(node), copied[index])
            for node, far, way, link in (sender, receiver, "out", links[0]), (receiver, sender, "in", links[-1]):
                if node is None or node == far:
                    continue
                machine, work = self._machine(node), Counter(mbps=frames.mean_mbps(size))
                if far is not None:
                    work = frames.message(machine, hop, size, way, far)
                if far is not None and self._process(far) == self._process(node):
                    work = Counter(mbps=work["mbps"])
                else:
                    self.neighbours[node].add(far or self.cabling.stops(hop)[-1 if way == "out" else 0])
                yield hop, (message, way, link), node, work

    def enter(self, status):
        tasks, listed = defaultdict(Counter), Counter(grant.get("id") for grant in status["grants"] + fallbacks(status))
        for grant in status["grants"] + fallbacks(status):
            spec = spec_of(status, grant)
            frames = _Frames(self.plant, self.cabling, spec, listed[grant.get("id")] if "rate_hz" in spec else 1)
            for hop, what, node, work in self._tasks(frames, grant) if spec.get("attached") else ():
                tasks[node, what, frames.period_us, grant["release_us"], hop["runs"][0][0], hop.get("pacer")] |= work
        for (node, *_), work in tasks.items():
            self.work[node] += work

    def faults(self):
        by_process = defaultdict(Counter)
        for node, work in self.work.items():
            if work["mbps"] > self.cabling.nodes[node].get("carry_mbps", work["mbps"]):
                yield f"the agent of {node} carries {float(work['mbps']):.0f} Mbit/s"
            machine, total = self._machine(node), by_process[self._process(node)]
            total += work
            total["control"] += KEEP_ALIVES_A_SECOND * len(self.neighbours[node]) * (
                machine["parcel_out_ns"] + machine["parcel_in_ns"])
            for _, far, kind in [key for key in work if key[0] == "parcels"]:
                parcels = work["parcels", far, kind]
                writes = min(parcels, max(WRITES_A_SECOND, work["bytes", far, kind] // FULL_PARCEL_BYTES))
                as_one, cost = (2, "parcel_out_ns") if kind == "out" else (4, "parcel_in_ns")
                cost_ns = (writes + (parcels - writes) // as_one) * machine[cost]
                total["parcels out"] += cost_ns if kind == "out" else 0
                total["wire" if kind == "large" and machine["cores"] >= 2 else "carrier"] += cost_ns
                total["carrier"] += cost_ns / 2 if kind == "large" else 0
        for node, work in by_process.items():
            cores = self._machine(node)["cores"]
            threads = {"carrier": 1, "control": 1, "wire": min(int(cores) - 1, 8),
                       "copiers": min(max(cores // 2, 1), 4)}
            limits = {kind: SHARE_OF_A_THREAD * max(count, 1) for kind, count in threads.items()}
            work["carrier"] += 2 * min(work["parcels out"], WRITES_A_SECOND * self._machine(node)["parcel_out_ns"])
            work["all"] = sum(work[kind] for kind in (*threads, "copiers", "card"))
            for kind, limit in {**limits, "all": SHARE_OF_THE_CORES * cores - 0.15 * min(cores, 1)}.items():
                if work[kind] / 1e9 > limit * (1 + 1e-9):
                    yield f"the agent of {node} needs {work[kind] / 1e9:.2f} cores on {kind}, and may have {limit:.2f}"
