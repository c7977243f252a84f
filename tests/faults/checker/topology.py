"""Which parts a grant depends on, and which of them a chain could do without."""
from collections import defaultdict

from checker import specs
from checker.statuses import covered, fallbacks, in_force, is_live, is_waiting, spec_of, zone_part
from checker.trees import trees_by_link


def may_run(stage, node):
    has_labels = set(stage.get("needs", [])) <= set(node.get("labels", []))
    return node["kind"] == "edge" and has_labels and (not stage.get("on") or node["id"] in stage["on"])


class Paths:
    def __init__(self, plant):
        self.nodes = {node["id"]: node for node in plant["nodes"]}
        self._parts = {link["id"]: {link["id"], link["a"], link["b"]} for link in plant["links"]}
        self._zones = defaultdict(set)
        for node in filter(lambda one: one.get("zone"), plant["nodes"]):
            self._zones[zone_part(node["zone"])].add(node["id"])
        self._ports, self._trees = defaultdict(list), trees_by_link(plant)
        for link in plant["links"]:
            self._ports[link["a"]].append((link["id"], link["b"]))
            self._ports[link["b"]].append((link["id"], link["a"]))

    def parts(self, grant):
        return set().union(*(self._parts[link] for hop in grant["hops"] for link in specs.links(hop)))

    def with_ends(self, part):
        """A link and its two nodes, or just a node."""
        return self._parts.get(part, {part})

    def neighbours(self, node):
        return {to for _, to in self._ports[node]}

    def way_to(self, grant, sink, without=()):
        """The parts that one sink's results pass, apart from those that only some sources' frames do."""
        ways = []
        for hop, after, message in specs.hops(grant):
            before = [ways[index] for index in after if ways[index]]
            is_fed = before or not after and message not in without
            ways.append(self._parts.get(hop.get("link"), set()).union(*before) if is_fed else set())
        return set().union(*(way for hop, way in zip(grant["hops"], ways)
                             if sink in self._parts.get(hop.get("link"), ()) and hop["from"] != sink))

    def _needs(self, status, grant, parts):
        """A graph may keep the slots of an end that it says it does without."""
        if not (without := status.get("without")):
            return self.touches(grant, parts)
        ways = [self.way_to(grant, sink, without) for sink in specs.sinks(spec_of(status, grant))
                if sink not in without]
        return not (any(ways) and set().union(*ways).isdisjoint(parts))

    def touches(self, grant, parts):
        return not self.parts(grant).isdisjoint(parts)

    def is_cut(self, status, parts):
        """Every grant needs one of these parts, and no fallback leads around them."""
        if is_waiting(status):
            return False
        return all(self._needs(status, grant, parts) for grant in in_force(status["grants"])) and all(
            self.touches(one, parts) or covered(one).isdisjoint(parts) for one in in_force(fallbacks(status)))

    def is_stranded(self, status, parts):
        """Neither over, nor waiting for its time, nor running clear of these parts.

        A spec on trial says `admitted` until its programs have answered, so for that an active grant is enough.
        """
        never_runs = status["state"] == "admitted" and specs.is_doomed(status["spec"])
        is_on_trial = status["state"] == "admitted" and "change_id" in status and "untested" in status and any(
            "spec" not in grant and grant["phase"] == "active" and not self._needs(status, grant, parts)
            for grant in status["grants"])
        has_no_way = status["state"] != "running" and not (never_runs or is_on_trial) or self.is_cut(status, parts)
        return is_live(status) and not is_waiting(status) and has_no_way

    def vital(self, grants, its_fallbacks):
        """The parts that every grant needs and no fallback covers."""
        return set.intersection(*map(self.parts, grants)).difference(*map(covered, its_fallbacks))

    def vital_zones(self, grants, its_fallbacks):
        """The same for zones. Agents start a fallback by the nodes that it covers, so it needs those of its zone."""
        paths = [self.parts(grant) for grant in grants]

        def is_way_around(fallback, zone, nodes):
            return zone in covered(fallback) and not self.touches(fallback, nodes) and any(
                path & nodes <= covered(fallback) for path in paths)

        return {zone for zone, nodes in self._zones.items() if all(path & nodes for path in paths)
                and not any(is_way_around(fallback, zone, nodes) for fallback in its_fallbacks)}

    def vital_to(self, spec, grants, its_fallbacks):
        """With the zones, if the chain asks to survive those."""
        zones = self.vital_zones(grants, its_fallbacks) if spec.get("protection") == "zone" else set()
        return self.vital(grants, its_fallbacks) | zones

    def _home(self, device):
        """The agent in which a device lives: that of its first switch, unless it is on a passive one or has a host."""
        neighbours = [self.nodes[to] for _, to in self._ports[device]]
        if self.nodes[device].get("host") or any(node.get("passive") for node in neighbours):
            return device
        return next((node["id"] for kind in ("switch", "edge") for node in neighbours if node["kind"] == kind), device)

    def must_survive(self, spec, part, hosts=None):
        """Its protection names the part, and the topology has a way around it, however full or slow.

        `hosts` has the host of each hosted device, by the device and its role. A way leads from host to host.
        """
        hosts = hosts or {}
        is_edge = self.nodes.get(part, {}).get("kind") == "edge"
        levels = ("zone",) if part in self._zones else ("full", "edge", "zone") if is_edge else ("full",)
        if spec.get("protection") not in levels:
            return False
        ends, lost = [*specs.sources(spec), *specs.sinks(spec)], self._zones.get(part, {part})
        if part in self._zones and not lost.isdisjoint({*ends, *map(self._home, ends), *hosts.values()}):
            return False
        if any(part == end or all(part in port for port in self._ports[end]) for end in ends):
            return False  # which spares most searches of a large plant
        made_at = {source: {hosts.get((source, "source"), source)} for source in specs.senders(spec, 0)}
        for index, stage in enumerate(spec["stages"]):
            reached = [made_at[message] | self._reached(made_at[message], lost)
                       for message in specs.awaited(spec, index)]
            made_at[index] = {node for node in set.intersection(*reached) if may_run(stage, self.nodes[node])}
        return all(hosts.get((sink, "sink"), sink) in self._reached(made_at[message], lost)
                   for sink, (message, _) in specs.sinks(spec).items())

    def _reached(self, senders, without):
        """An agent may send on any tree, and a passive switch keeps a frame on the one on which it came."""
        reached, queue = defaultdict(frozenset), list(senders)
        for node in queue:
            for link, to in self._ports[node]:
                trees = self._trees[link] & reached[node] if self.nodes[node].get("passive") else self._trees[link]
                if without.isdisjoint((link, to)) and trees - reached[to]:
                    reached[to] |= trees
                    queue += [to] * (self.nodes[to]["kind"] == "switch")
        return {node for node, trees in reached.items() if trees}
