"""Checks a ledger with segments, by docs/model.md, switches.md, state.md and programs.md, with none of the product's
code.

usage: lib_check.py PLANT.json LEDGER.json. It covers proofs, slots, seats, the reserve, memory, ports, buffers and
carry_mbps. It does not check trees, or that a chain has all its protection. """
import collections
import functools
import json
import math
import sys
from fractions import Fraction as F


def up(a, b):
    return -(-a // b)


class Plant:
    def __init__(self, raw):
        self.raw, self.slot, self.mtu = raw, raw["slot_us"], raw.get("mtu", 1500)
        self.slots = raw.get("hyperperiod_us", raw["cycle_us"]) // self.slot
        self.N, self.L = ({x["id"]: x for x in raw[k]} for k in ("nodes", "links"))
        self.full, self.error = self.mtu + 42, raw.get("clock_error_us", 0)

    def tail(self, name, us):
        if us < 0 or not name:
            return float(us < 0)
        shape = self.raw["jitter"][name]
        if "table" in shape:
            return min([1.0] + [p for t, p in shape["table"] if t <= us])
        return max(0.01 ** (us / shape["exponential_p99_us"]), 1e-300)

    def crossing(self, one_link):
        name = self.L[one_link].get("jitter")
        return self.L[one_link].get("delay_us", 0) + (
            math.ceil(min(t for t, p in self.raw["jitter"][name]["table"] if p == 0)) if name else 0
        )

    @functools.cache
    def capacity(self, one_link):
        return math.floor(
            F(str(self.L[one_link]["mbps"])) * F(str(self.L[one_link].get("reservable", 1))) * self.slot / 8
        )

    def other(self, one_link, n):
        return self.L[one_link]["b"] if self.L[one_link]["a"] == n else self.L[one_link]["a"]

    def bare(self, n):
        return bool(self.N[n].get("passive") or self.N[n].get("host"))

    @functools.cache
    def home(self, n):
        ends = [self.other(one_link, n) for one_link, x in self.L.items() if n in (x["a"], x["b"])]
        if self.N[n]["kind"] != "device" or self.bare(n) or any(map(self.bare, ends)):
            return n
        return next((e for kind in ("switch", "edge") for e in ends if self.N[e]["kind"] == kind), n)


def frames(size, mtu, headers):
    room = mtu - 154 * headers
    full = max(size - 1, 0) // room
    return full, max(size - full * room + 154 * headers, 42) + 42


class Graph:
    def __init__(self, spec):
        self.size = {
            s["node"]: s["bytes"] for s in spec.get("sources") or [{"node": spec["source"], "bytes": spec["bytes"]}]
        }
        self.stages, names, last, behind = (
            spec.get("stages", []),
            {n: n for n in self.size},
            list(self.size),
            collections.defaultdict(set),
        )
        for i, t in enumerate(self.stages):
            behind[i] = {i}.union(*(behind[m] for m in ([names[x] for x in t["from"]] if "from" in t else last)))
            last, names[t.get("name")] = [i], i

        def state(m):
            return sum(self.stages[k]["state_bytes"] + 64 for k in behind[m] if self.stages[k].get("state_bytes"))

        self.size.update({i: t["out_bytes"] + state(i) for i, t in enumerate(self.stages)})
        self.sinks = {
            k["node"]: (names[k["from"]] if "from" in k else last[0], k.get("deadline_us", spec["deadline_us"]))
            for k in spec.get("sinks") or [{"node": spec["sink"]}]
        }
        self.keepers = {n: d for n, (m, d) in self.sinks.items() if state(m)}
        self.size.update({n: state(self.sinks[n][0]) for n in self.keepers})


def link_chances(runs, full, last, capacity):
    cells = [(s, a) for f, n, a in runs for s in range(f, f + n)]
    for i in range(len(cells)):
        left, room, before = full, 0, None
        for s, a in cells[i:]:
            room = (room if a == capacity and before == (s - 1, a) else 0) + a
            before, sent = (s, a), min(left, room // 1542)
            left, room = left - sent, room - sent * 1542
            if not left and room >= last:
                yield cells[i][0], s + 1
                break
        else:
            return


def follow(P, spec, grant, period, wait, faults):
    """Yields each hop with its message, its receiver and its stage's lengths, and checks the proof."""
    G, release, attached = Graph(spec), grant["release_us"], bool(spec.get("attached"))
    allowed = spec.get("max_miss", 1e-4)
    independent = P.raw.get("jitter_independent") and allowed > 0

    def step(way, chances, delay, jitter):
        states, before, lost = way
        after = {}
        for t, w in states.items():
            later = 1.0
            for ready, done in chances:
                if ready * P.slot < t:
                    continue
                tail, key = P.tail(before, ready * P.slot - t), done * P.slot + delay
                if tail < later:
                    after[key] = (
                        after.get(key, 0) + w * (later - tail) if independent else min(after.get(key, 9), w + tail)
                    )
                later = min(later, tail)
                if not later:
                    break
            lost += w * later
        return after, jitter, lost

    places, jobs = [], 0
    for hop in grant["hops"]:
        before = [places[i] for i in hop.get("after", [len(places) - 1] if places else [])]
        if not before:
            n = hop["from"]
            start = release + (max(0, G.keepers[n] - period) if n in G.keepers else 0)
            before = [(n, n, [({start: 1.0 if independent else 0.0}, P.N[n].get("jitter"), 0.0)])]
        ways, message, lengths = [w for b in before for w in b[2]], before[0][1], None
        if any(b[0] != hop.get("from", hop.get("node")) for b in before):
            faults.append(f"{spec['id']}: a broken path")
        if "node" in hop:
            at, message, jobs = hop["node"], hop.get("stage", jobs), jobs + 1
            t, labels = G.stages[message], P.N[at].get("labels", [])
            if not set(t.get("needs", [])) <= set(labels) or at not in t.get("on", [at]):
                faults.append(f"{spec['id']}: may not run on {at}")
            stated = [v for k, v in t.get("wcet_us_on", {}).items() if k in labels] or [t["wcet_us"]]
            lengths = tuple(up(max(x), P.slot) for x in zip(*(v if isinstance(v, list) else [v] for v in stated)))[
                : hop.get("seats", 1)
            ]
            chances = [(s, s + lengths[-1]) for f, n, _ in hop["runs"] for s in range(f, f + n - lengths[-1] + 1)]
            ways = [step(w, chances, 0, P.N[at].get("jitter")) for w in ways]
        elif "link" in hop:
            one_link = hop["link"]
            at = P.other(one_link, hop["from"])
            if P.bare(at) or P.bare(hop["from"]):
                faults.append(f"{spec['id']}: slots on the paced link {one_link}")
            chances = list(link_chances(hop["runs"], *frames(G.size[message], 1500, attached), P.capacity(one_link)))
            ways = [
                step(w, chances, P.L[one_link].get("delay_us", 0) + P.error, P.L[one_link].get("jitter")) for w in ways
            ]
        else:
            at = functools.reduce(lambda n, one_link: P.other(one_link, n), hop["links"], hop["from"])
            (first, count, rate), sender = hop["runs"][0], P.N[hop["from"]]
            full, last = frames(G.size[message], P.mtu, attached and not P.bare(at) and not P.bare(hop["from"]))
            sending, lengths = up(full * P.full, rate), (P.full if full else last, full + 1)
            if "rate_hz" not in spec and count + up(lengths[0], rate) > period // P.slot:
                faults.append(f"{spec['id']}: no rest for a pacer")
            ways = [
                step(
                    w,
                    [(s, s + sending) for s in range(first, first + count - sending + 1)],
                    0,
                    sender.get("stall", sender.get("jitter")),
                )
                for w in ways
            ]
            ways = [
                step(
                    w, [(first + count,) * 2], sum(hop["queue_us"]) + sum(map(P.crossing, hop["links"])) + P.error, None
                )
                for w in ways
            ]
        places.append((at, message, ways))
        yield hop, message, at, lengths, G.size[message]
    for sink, (message, deadline) in G.sinks.items():
        came, due = [p for p in places if p[:2] == (sink, message)], release + deadline - wait(deadline)
        if not came:
            if sink not in grant.get("without", []):
                faults.append(f"{spec['id']}: does not reach {sink}")
            continue
        bound = sum(
            (
                lost + sum(w * P.tail(j, due - t) for t, w in s.items())
                if independent
                else min([1] + [w + P.tail(j, due - t) for t, w in s.items()])
            )
            for s, j, lost in came[0][2]
        )
        if bound > allowed * (1 + 1e-6):
            faults.append(
                f"{spec['id']}: {'a fallback' if 'covers' in grant else 'a grant'} may miss {min(bound, 1):.3g} of its"
                f" cycles at {sink}, and {allowed} is allowed"
            )


def check(raw, ledger):
    P, faults = Plant(raw), []
    booked, reserve = collections.Counter(), collections.defaultdict(collections.Counter)
    memory, draws, carried = {}, {}, {}
    for chain in ledger["chains"]:
        own, spare = {}, collections.defaultdict(dict)
        for grant in chain.get("grants", []) + chain.get("reserved", []) + chain.get("fallbacks", []):
            spec = grant.get("spec", chain["spec"])
            pattern = period = spec.get("period_us", raw["cycle_us"])
            longest_wait = 0

            if "rate_hz" in spec:
                count = max(
                    1,
                    sum(
                        g.get("id") == grant.get("id")
                        for g in chain.get("grants", []) + chain.get("reserved", []) + chain.get("fallbacks", [])
                    ),
                )
                period, ratio = pattern // P.slot // count * P.slot, F(10**6) / F(str(spec["rate_hz"])) / F(
                    pattern, count
                )
                longest_wait = math.floor(F(pattern, count) * (1 - F(1, ratio.denominator)))
                longest_wait -= P.slot if count > 1 else 0

            parts = [(k, x) for k, xs in grant.get("covers", {}).items() for x in xs]
            for hop, message, at, lengths, size in follow(P, spec, grant, period, lambda _: longest_wait, faults):
                if "node" in hop:
                    t = spec["stages"][message]
                    key = at, t.get("program") or (chain["id"], message)
                    memory[key] = max(memory.get(key, 0), t.get("memory_mb", 0))
                elif spec.get("attached") and not grant.get("instance") and P.home(at) != P.home(hop["from"]):
                    load, window = F(8 * (size + 32768), period), P.N[hop["from"]].get("send_window_us", 250)
                    if "links" in hop and lengths[1] > 1 and not P.bare(at) and not P.bare(hop["from"]):
                        run = hop["runs"][0][1] * P.slot
                        load = max(
                            load,
                            F(8 * 32768, period)
                            + F(
                                8 * (size + 2048 * min(lengths[1], up(2 * run, window) if window else lengths[1])), run
                            ),
                        )
                    for n, one_link in (
                        (hop["from"], hop.get("link") or hop["links"][0]),
                        (at, hop.get("link") or hop["links"][-1]),
                    ):
                        key = (
                            P.home(n),
                            n,
                            one_link,
                            n == at,
                            chain["id"],
                            message,
                            period,
                            grant["release_us"],
                            hop["runs"][0][0],
                            hop.get("pacer"),
                        )
                        if not P.bare(n):
                            carried[key] = max(carried.get(key, 0), load)
                if "links" in hop:
                    n, came, lag = hop["from"], None, P.N[hop["from"]].get("send_window_us", 250)
                    alive = 0 if P.bare(n) or P.bare(at) else {5000: 2, 2000: 3}.get(grant.get("tick_us"), 1)
                    for one_link, stay in zip(hop["links"], hop["queue_us"]):
                        draws.setdefault((one_link, n), {}).setdefault(
                            (came, chain["id"], hop["from"], message, hop["pacer"]), []
                        ).append((hop["runs"][0][2], lengths[0], lag, -stay, alive))
                        n, came, lag = P.other(one_link, n), one_link, lag + stay + P.crossing(one_link)
                    continue
                what = ("link", hop["link"], hop["from"]) if "link" in hop else ("node", at)
                cells = [(s, a) for f, n, a in hop["runs"] for s in range(f, f + n)]
                if hop.get("seats", 1) > 1:
                    what, cells = ("seat", at, t["program"], lengths), cells[:1]
                for table in [spare[p] for p in parts] or [own]:
                    for s, a in cells:
                        key = what, pattern // P.slot, grant["release_us"], s, message
                        table[key] = max(table.get(key, 0), a)
        for into, table, less in [(booked, own, {})] + [(reserve[p], t, own) for p, t in spare.items()]:
            for key, a in table.items():
                if a > less.get(key, 0):
                    for s in range(key[3] % key[1], P.slots, key[1]):
                        into[key[0], s] += a - less.get(key, 0)

    def lanes(table):
        out = collections.Counter()
        for (what, s), n in table.items():
            if what[0] != "seat":
                out[what, s] += n
                continue
            for k in [len(what[3])] * (n // len(what[3])) + [n % len(what[3])]:
                for i in range(what[3][k - 1] if k else 0):
                    out[("node", what[1]), (s + i) % P.slots] += 1
        return out

    base = lanes(booked)
    for part, more in [(None, base)] + list(reserve.items()):
        if part:
            seats = {k: booked[k] for k in more if k[0][0] == "seat"}
            more = lanes({k: n + seats.get(k, 0) for k, n in more.items()})
            more.subtract(lanes(seats))
        for (what, s), n in more.items():
            if n + (base[what, s] if part else 0) > (
                P.capacity(what[1]) if what[0] == "link" else P.N[what[1]]["lanes"]
            ):
                faults.append(f"slot {s} of {what} is overbooked" + (f" if {part} fails" if part else ""))
                break
    buffers = collections.Counter()
    merged = {
        port: {k: (*map(max, zip(*v)), len({x[1] for x in v}) == 1 and not P.bare(k[2])) for k, v in each.items()}
        for port, each in draws.items()
    }
    for (one_link, n), each in merged.items():
        C, rate, name = F(P.capacity(one_link), P.slot), sum(d[0] for d in each.values()), f"port {one_link} of {n}"
        if rate > P.capacity(one_link):
            faults.append(f"{name}: rates of {rate} in {P.capacity(one_link)}")
            continue
        alive = sum(
            d[4] for port in ((one_link, n), (one_link, P.other(one_link, n))) for d in merged.get(port, {}).values()
        )
        if not any(P.N[P.L[one_link][e]].get("host") for e in "ab") and F(rate, P.slot) + F(400 * alive, 10000) > F(
            str(P.L[one_link]["mbps"])
        ) * F(95, 800):
            faults.append(f"{name}: over 95% with keep-alives")
        inputs = collections.defaultdict(list)
        for k, d in each.items():
            inputs[k[0]].append(d)

        def line(i, t):
            return math.inf if i is None else P.full + P.L[i]["mbps"] / 8 * (t + P.crossing(i))

        def fluid(i, t):
            return sum(d[1] + d[0] / P.slot * (d[2] + t) for d in inputs[i])

        def whole(i, t):
            return sum(
                d[1] + (d[0] * (d[2] + t) // (P.slot * d[1]) * d[1] if d[5] else d[0] * (d[2] + t) // P.slot)
                for d in inputs[i]
            )

        times = [0]
        for i in inputs:
            if i and (slope := line(i, 1) - line(i, 0) - fluid(i, 1) + fluid(i, 0)) > 1e-6:
                times.append(max(0, (fluid(i, 0) - line(i, 0)) / slope))
        backlog = max(sum(min(fluid(i, t), line(i, t)) for i in inputs) - C * t for t in times)
        step = math.ceil(4 * P.full / C)
        backlog = min(
            backlog,
            max(
                [sum(fluid(i, 32 * step) for i in inputs) - C * 32 * step]
                + [
                    sum(min(whole(i, k * step + step), line(i, k * step + step)) for i in inputs) - C * k * step
                    for k in range(32)
                ]
            ),
        )
        ahead = backlog + P.L[one_link].get("other_bytes", P.full)
        if ahead / C > -max(d[3] for d in each.values()) + 1e-6:
            faults.append(
                f"{name}: a stay of {float(ahead / C):.1f} us, and a proof allows {-max(d[3] for d in each.values())}"
            )
        if P.N[n].get("passive"):
            buffers[n] += ahead + P.full
            if ahead + P.full > P.N[n].get("port_buffer_bytes", math.inf):
                faults.append(f"{name}: over port_buffer_bytes")
    for n, node in P.N.items():
        if buffers[n] > node.get("buffer_bytes", 0):
            faults.append(f"{n}: queues of {float(buffers[n]):.0f} bytes in {node['buffer_bytes']}")
        if sum(v for k, v in memory.items() if k[0] == n) > node.get("memory_mb", math.inf):
            faults.append(f"{n}: over memory_mb")
        if (load := sum(v for k, v in carried.items() if k[0] == n)) > node.get("carry_mbps", 2500):
            faults.append(
                f"{n}: carries {float(load):.0f} Mbit/s, and its carry_mbps is {node.get('carry_mbps', 2500)}"
            )
    return faults


if __name__ == "__main__":
    found = check(*(json.load(open(name)) for name in sys.argv[1:3]))
    print("\n".join(found) or "OK")
    sys.exit(bool(found))
