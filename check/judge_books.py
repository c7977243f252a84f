"""Promise 2: books every revision again by the rules of docs/model.md, with none of the product's code."""
import json
import subprocess
from collections import Counter, defaultdict
from fractions import Fraction

from evidence import Evidence, Tally
from tape import Json

Slot = tuple[str, str, int]  # a node or link, the end that sends, and the slot
Use = dict[tuple[int, int, Slot], int]  # by period and phase, before the modulo


class Books:
    def __init__(self, plant: Json):
        self.plant = plant
        self.capacity = {node["id"]: node.get("lanes", 0) for node in plant["nodes"]} | {
            link["id"]: int(Fraction(link["mbps"] * plant["slot_us"], 8) * Fraction(str(link.get("reservable", 1))))
            for link in plant["links"]}
        self.memory = {node["id"]: node["memory_mb"] for node in plant["nodes"] if "memory_mb" in node}
        self.booked: dict[Slot, Counter[str]] = defaultdict(Counter)  # under "" the grants, else a part's draw
        self.loaded: dict[str, Counter[tuple[str, int]]] = defaultdict(Counter)

    def use(self, status: Json, grants: list[Json]) -> Use:
        use: Use = {}
        for grant in grants:
            period = grant.get("spec", status["spec"]).get("period_us", self.plant["cycle_us"])
            for hop in grant["hops"]:
                for first, count, amount in hop["runs"]:
                    for slot in range(first, first + count):
                        key = period, grant["release_us"], (hop.get("link") or hop["node"], hop.get("from", ""), slot)
                        use[key] = max(amount, use.get(key, 0))
        return use

    def enter(self, status: Json, sign: int) -> list[str]:
        """Adds a chain or takes it out, and names what is overbooked where it has been."""
        own, fallbacks = self.use(status, status["grants"]), status.get("fallbacks", [])
        draws = {"": own}
        for part in {part for fallback in fallbacks for parts in fallback["covers"].values() for part in parts}:
            needs = self.use(status, [f for f in fallbacks if any(part in parts for parts in f["covers"].values())])
            draws[part] = {key: max(0, amount - own.get(key, 0)) for key, amount in needs.items()}
        slots, touched = self.plant["hyperperiod_us"] // self.plant["slot_us"], set()
        for part, use in draws.items():
            for (period, _, (resource, sender, slot)), amount in use.items():
                for shift in range(0, slots, period // self.plant["slot_us"]):
                    touched.add(where := (resource, sender, (slot + shift) % slots))
                    self.booked[where][part] += sign * amount
        nodes = set()
        for grant in status["grants"] + fallbacks:
            stages = grant.get("spec", status["spec"]).get("stages", [])
            for i, (node, stage) in enumerate(zip((hop["node"] for hop in grant["hops"] if "node" in hop), stages)):
                self.loaded[node][stage.get("program", f"{status['id']}/{i}"), stage.get("memory_mb", 0)] += sign
                nodes.add(node)
        return [str(where) for where in touched if self.held(where) > self.capacity[where[0]]] + [
            f"the memory of {node}" for node in nodes & self.memory.keys()
            if sum(dict(sorted(+self.loaded[node])).values()) > self.memory[node]]

    def held(self, where: Slot) -> int:
        booked = self.booked[where]
        return booked[""] + max((amount for part, amount in booked.items() if part), default=0)


def nothing_is_overbooked(run: Evidence, tally: Tally) -> None:
    books = Books(run.setup["plant"])
    for before, status in run.steps:
        if before:
            books.enter(before, -1)
        over = books.enter(status, 1)
        tally.hold("2 every revision fits", not over, f"revision {status['revision']} of {status['id']}: {over[:3]}")


def ledgers_are_proven(run: Evidence, tally: Tally) -> None:
    """The proofs are left to `verify`. The ledgers stay in the folder, for any other checker."""
    (run.folder / "ledgers").mkdir(exist_ok=True)
    for read in run.lines["ledger"][::4] + run.lines["last_ledger"][:1]:
        file = run.folder / "ledgers" / f"{read['answer']['revision']}.json"
        file.write_text(json.dumps(read["answer"]))
        verify = subprocess.run([run.folder.resolve() / "hollowmere", "verify", run.folder / "plant.json", file],
                                capture_output=True, text=True)
        tally.hold("2 a ledger passes verify", verify.returncode == 0, f"{file.name}: {verify.stdout[:300]}")
