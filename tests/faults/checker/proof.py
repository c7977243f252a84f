"""The proof of docs/model.md, with the segments of docs/switches.md: the chance that a grant misses a deadline."""
from collections import namedtuple
from math import inf

from checker import specs
from checker.walk import Walk

# `chances` pairs each slot in which a message may be ready with the time at which it then goes on, before `jitter`.
Step = namedtuple("Step", "chances jitter")


def exceeds(profile, us):
    if us < 0:
        return 1
    if "exponential_p99_us" in profile:
        return max(0.01 ** (us / profile["exponential_p99_us"]), 1e-300)
    return min((tail for time, tail in profile.get("table", [(0, 0)]) if time <= us), default=1)


class Proof(Walk):
    def __init__(self, plant):
        super().__init__(plant)
        self._independent = plant.get("jitter_independent", False)

    def miss_bound(self, spec, grant):
        """Of its worst sink. The grant must have passed `fault`."""
        ends = []  # for each hop: its node, its message, and the steps of each path there
        for hop, after, message in specs.hops(grant):
            paths = [path for index in after for path in ends[index][2]]
            paths = paths or [[Step([(inf, grant["release_us"])], self._profile(self.nodes[message].get("jitter")))]]
            steps = self._steps(spec, hop, message)
            ends.append((hop.get("node") or self.cabling.stops(hop)[-1], message, [path + steps for path in paths]))
        bound = self._exact if self._independent and spec.get("max_miss", 1) > 0 else self._least_sum
        return max(sum(bound(path, grant["release_us"] + deadline_us - specs.trigger_wait_us(spec)) for path in paths)
                   for sink, (wanted, deadline_us) in specs.sinks(spec).items()
                   for node, message, paths in ends if (node, message) == (sink, wanted))

    def can_arrive_after(self, spec, grant, sink, age_us):
        """Whether a frame that keeps to its booking and to the last hop's profile can reach the sink so late."""
        for hop, _, message in specs.hops(grant):
            if "node" not in hop and (self.cabling.stops(hop)[-1], message) == (sink, specs.sinks(spec)[sink][0]):
                last = self._steps(spec, hop, message)[-1]
                return exceeds(last.jitter, grant["release_us"] + age_us - last.chances[-1][1]) > 0
        return False

    def _profile(self, name):
        return self.cabling.profiles[name] if name else {}

    def _steps(self, spec, hop, message):
        slots = [slot for first, count, _ in hop["runs"] for slot in range(first, first + count)]
        if "node" in hop:
            part = self.nodes[hop["node"]]
            length = specs.job_slots(spec["stages"][message], part, self.slot_us)[hop.get("seats", 1) - 1]
            done, delay_us = [self._computed(hop["runs"], slot, length) for slot in slots], 0
        elif "link" in hop:
            part, size = self.links[hop["link"]], specs.booked_size(spec, message)
            done = [self._sent(hop["runs"], slot, size, self.limits[part["id"], hop["from"]]) for slot in slots]
            delay_us = part.get("delay_us", 0) + self.clock_error_us
        else:
            sender, end = self.nodes[hop["from"]], slots[-1] + 1
            need, arrival_us = self._paced(spec, hop, message)
            return [Step([(slot, (slot + need) * self.slot_us) for slot in range(slots[0], end - need + 1)],
                         self._profile(sender.get("stall") or sender.get("jitter"))), Step([(end, arrival_us)], {})]
        return [Step([(slot, end * self.slot_us + delay_us) for slot, end in zip(slots, done) if end],
                     self._profile(part.get("jitter")))]

    def _exact(self, path, due_us):
        chance_at, jitter, dropped = {0: 1}, {}, 0
        for step in path:
            following = {}
            for time_us, chance in chance_at.items():
                later = 1
                for ready, leaves_us in step.chances:
                    tail = exceeds(jitter, ready * self.slot_us - time_us)
                    following[leaves_us] = following.get(leaves_us, 0) + chance * (later - tail)
                    later = tail
                dropped += chance * later
            chance_at, jitter = following, step.jitter
        return dropped + sum(chance * exceeds(jitter, due_us - time_us) for time_us, chance in chance_at.items())

    def _least_sum(self, path, due_us):
        risk_at, jitter = [(0, 0)], {}
        for step in [*path, Step([(due_us / self.slot_us, None)], {})]:
            risk_at, jitter = [(leaves_us, min((risk + exceeds(jitter, round(min(ready, 1e12) * self.slot_us) - time_us)
                                                for time_us, risk in risk_at), default=1))
                               for ready, leaves_us in step.chances], step.jitter
        return risk_at[0][1]
