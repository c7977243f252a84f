"""The trees of a plant's passive switches, by the rule of docs/internals/ways.md.

Switches are configured with these once, so the product must derive the same ones in every release.
"""
import heapq
from collections import Counter, defaultdict
from math import ceil
from zlib import crc32


def _rank(name):
    return crc32(name.encode()), name.encode()


def _length(link):
    return 1000 + 2_500_000 // ceil(link["mbps"])


class _Forest:
    def __init__(self, links):
        self.names, self._links, self._above = set(), links, {}

    def _top(self, node):
        while node in self._above:
            node = self._above[node]
        return node

    def take(self, *names):
        """Takes all of these trunks, or none if they would close a loop."""
        names, tops = set(names) - self.names, []
        for name in names:
            one, other = (self._top(self._links[name][end]) for end in "ab")
            if one == other:
                for top in tops:
                    del self._above[top]
                return False
            one, other = sorted((one, other), key=hash)  # a random order keeps the way to the top short
            self._above[one] = other
            tops.append(one)
        self.names |= names
        return True


class _Mesh:
    def __init__(self, links, names):
        self.trees, self._links, self._names, self._uses = [], links, sorted(names, key=_rank), Counter()
        self._ports = defaultdict(dict)
        for name in names:
            a, b = links[name]["a"], links[name]["b"]
            self._ports[a][name], self._ports[b][name] = b, a
        self._mbps = {node: sum(ceil(links[name]["mbps"]) for name in ports) for node, ports in self._ports.items()}

    def add(self, tree):
        self.trees.append(tree & set(self._names))
        self._uses.update(self.trees[-1])

    def _best_first(self, nodes):
        return sorted(nodes, key=lambda node: (-self._mbps[node], _rank(node)))

    def _paths(self, start, targets, link=None, switch=None):
        """The trunks of the shortest paths to the targets, without that link or switch."""
        queue, reached, left = [(0, 0, (), start, None, None)], {}, set(targets)
        while left:
            distance, _, _, node, *back = heapq.heappop(queue)
            if reached.setdefault(node, back) is back:
                left.discard(node)
                for name, to in self._ports[node].items():
                    if name != link and to != switch and to not in reached:
                        uses = 0 if link or switch else self._uses[name]
                        further = distance + _length(self._links[name])
                        heapq.heappush(queue, (further, uses, _rank(name), to, name, node))
        names = set()
        for node in targets:
            while node != start and reached[node][0] not in names:
                name, node = reached[node]
                names.add(name)
        return names

    def add_hub_trees(self, most, is_new):
        hubs = self._best_first(self._ports)
        hubs, before = [hub for hub in hubs if 2 * self._mbps[hub] >= self._mbps[hubs[0]]][:most], None
        while before != len(self.trees):
            before = len(self.trees)
            for hub in hubs:
                if len(self.trees) < most:
                    tree = self._paths(hub, self._ports)
                    unused = sum(not self._uses[name] for name in tree)
                    is_of_use = unused or is_new and tree not in self.trees
                    if is_of_use and (len(self.trees) < 8 or 4 * unused >= len(self._ports)):
                        self.add(tree)
            is_new = False

    def _is_met(self, kind, name):
        if kind == "switch":
            return len(self._ports[name]) == 2 or any(len(tree & self._ports[name].keys()) == 1 for tree in self.trees)
        return self._uses[name] != (0 if kind == "use" else len(self.trees))

    def _trunks_for(self, kind, name):
        if kind == "use":
            return {name}
        ends = [self._links[name][end] for end in "ab"] if kind == "link" else self._ports[name].values()
        return self._paths(self._best_first(ends)[0], ends, **{kind: name})

    def add_detour_trees(self, most):
        if len(self._names) == 1 or len(self.trees) >= most:
            return
        needs = [(kind, name) for kind in ("use", "link") for name in self._names]
        needs += [("switch", node) for node in sorted(self._ports, key=_rank)]
        needs, models = {need: self._trunks_for(*need) for need in needs if not self._is_met(*need)}, len(self.trees)
        while needs and len(self.trees) < most:
            forest, model = _Forest(self._links), self.trees[len(self.trees) % models]
            for names in needs.values():
                forest.take(*names)
            for name in sorted(self._names, key=lambda one: (one not in model, _length(self._links[one]))):
                forest.take(name)
            self.add(forest.names)
            needs = {need: names for need, names in needs.items() if not self._is_met(*need)}


def _meshes(links, trunks):
    """Each trunk outside a spanning forest closes one loop with it. Loops that share a trunk are one mesh."""
    ports, up, meshes = defaultdict(list), {}, {name: {name} for name in trunks}
    for name in trunks:
        ports[links[name]["a"]].append((name, links[name]["b"]))
        ports[links[name]["b"]].append((name, links[name]["a"]))
    for root in ports:
        queue = [] if root in up else [root]
        up.setdefault(root, frozenset())
        for node in queue:
            for name, to in ports[node]:
                if to not in up:
                    up[to] = up[node] | {name}
                    queue.append(to)
                for other in up[node] ^ up[to]:
                    small, large = sorted((meshes[name], meshes[other]), key=len)
                    if small is not large:
                        large |= small
                        meshes.update(dict.fromkeys(small, large))
    return {id(mesh): mesh for mesh in meshes.values()}.values()


def _derive(plant, links, trunks, stated):
    """The trunks of each tree."""
    new = {name for name in trunks if name not in stated}
    trunks = [name for name in trunks if name in new or stated[name]]
    trees, whole = [], []
    for number in range(1 + max((tree for name in trunks for tree in stated.get(name, [])), default=-1)):
        forest = _Forest(links)
        forest.take(*(name for name in trunks if number in stated.get(name, [])))
        for name in sorted(new, key=lambda one: (sum(one in tree for tree in trees), _length(links[one]), _rank(one))):
            forest.take(name)
        trees.append(set(forest.names))
        if not any(forest.take(name) for name in set(trunks) - trees[-1]):
            whole.append(trees[-1])
    groups = _meshes(links, trunks)
    if trees and not any(len(names) > 1 and names & new for names in groups):
        return trees
    room, meshes = plant.get("max_trees", 256) - len(trees), []
    for names in groups:
        meshes.append(mesh := _Mesh(links, names))
        for tree in whole:
            mesh.add(tree)
        mesh.add_hub_trees(len(whole) + min(16, (room + 1) // 2), names <= new)
        mesh.add_detour_trees(len(whole) + room)
    return trees + [set().union(*(mesh.trees[number % len(mesh.trees)] for mesh in meshes))
                    for number in range(len(whole), max((len(mesh.trees) for mesh in meshes), default=0))]


def trees_by_link(plant):
    """The numbers of the trees whose frames may cross each link."""
    nodes, links = ({part["id"]: part for part in plant[kind]} for kind in ("nodes", "links"))
    stated = plant.get("trees", {})
    trunks = [name for name, link in links.items() if all(nodes[link[end]].get("passive") for end in "ab")]
    trees = _derive(plant, links, trunks, stated)
    numbers = {name: frozenset(listed) for name, listed in stated.items()}
    numbers |= {name: frozenset(index for index, tree in enumerate(trees) if name in tree) for name in trunks}
    every = frozenset(range(1 + max((tree for listed in numbers.values() for tree in listed), default=0)))
    return {name: numbers.get(name, frozenset([0]) if any(nodes[link[end]].get("host") for end in "ab") else every)
            for name, link in links.items()}
