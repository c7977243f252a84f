#!/usr/bin/env python3
"""How many chains each family of plants holds as its owner would deploy it, against the same with agent switches.

Deployed means passive switches, hosted devices and attached chains, with hosts, trees and classes from `assign`, and
default settings. No agent could carry a switch's real frames, so the form with agent switches has simulated ones. The
chains come in random order unless a line says otherwise.
Each deployed ledger must pass `verify`. Run it from the root of a checkout.
"""
import argparse
import json
import random
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import plants
from passive_switches import BIN, Case, Json, buffers, run

# The options of `hollowmere generate`. The other families are those of plants.py.
GENERATED = {"halls": ["--topology", "halls"], "conveyors": ["--topology", "conveyors"],
             "campus": ["--topology", "campus", "--edge-nodes", "200"],
             "steelworks": ["--edge-nodes", "160", "--chains", "1600"]}
FAMILIES = [*GENERATED, "rooms", "rings"]


class Form(NamedTuple):
    plant: Json
    chains: list[Json]


class Held(NamedTuple):
    chains: int
    protected: int  # without a standby
    empty: int  # those of them that have no fallback, since their stages run on their devices' hosts
    mean_ms: float
    p99_ms: float


def load(folder: Path) -> Form:
    events = map(json.loads, (folder / "scenario.jsonl").read_text().splitlines())
    return Form(json.loads((folder / "plant.json").read_text()),
                [event["chain"] for event in events if event["at_ms"] == 0])


def save(form: Form, folder: Path) -> tuple[Path, Path]:
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "plant.json").write_text(json.dumps(form.plant))
    (folder / "scenario.jsonl").write_text(
        "".join(json.dumps({"at_ms": 0, "op": "put", "chain": chain}) + "\n" for chain in form.chains))
    return folder / "plant.json", folder / "scenario.jsonl"


def with_nodes(form: Form, change: Callable[[Json], Json]) -> Form:
    return Form(form.plant | {"nodes": [change(node) for node in form.plant["nodes"]]}, form.chains)


def both_forms(family: str, seed: int, folder: Path) -> tuple[Form, Form]:
    """With agent switches, and deployed."""
    if family in GENERATED:
        options = [*GENERATED[family], "--seconds", "0", "--seed", str(seed)]
        run(BIN, "generate", folder / "agents", *options)
        run(BIN, "generate", folder / "deployed", "--hosted", "--attached", *options)
        return load(folder / "agents"), load(folder / "deployed")
    plants.FAMILIES[family](seed, 1).save(folder / "agents")
    plant, chains = agents = load(folder / "agents")
    speeds = defaultdict(list)
    for link in plant["links"]:
        for end in "ab":
            speeds[link[end]].append(link["mbps"])

    def without_agent(node: Json) -> Json:
        if node["kind"] == "switch":
            return node | {"passive": True} | buffers(Case(family), speeds[node["id"]])
        return node

    attached = [chain | {"attached": True} for chain in chains]
    passive = with_nodes(Form(plant | {"small_dscp": 48, "small_pcp": 6}, attached), without_agent)
    files = save(passive, folder / "deployed")
    run(BIN, "assign", *files, "--hosts", 3, "--out", files[0])
    return agents, load(folder / "deployed")


def in_order(form: Form, key: Callable[[Json], float]) -> Form:
    return Form(form.plant, sorted(form.chains, key=key))


def shuffled(form: Form) -> Form:
    return Form(form.plant, random.Random(1).sample(form.chains, len(form.chains)))


def with_twice_the_memory(form: Form) -> Form:
    return with_nodes(form, lambda node: node | {key: 2 * node[key] for key in node if key.endswith("buffer_bytes")})


def with_exact_paces(form: Form) -> Form:
    return with_nodes(form, lambda node: node | {"send_window_us": 0} if "host" in node else node)


def in_one_tree(form: Form) -> Form:
    devices = {node["id"] for node in form.plant["nodes"] if "host" in node}
    cables = {link["id"] for link in form.plant["links"] if devices & {link["a"], link["b"]}}
    trees = {link: own for link, own in form.plant["trees"].items() if link not in cables}
    return Form(form.plant | {"trees": trees}, form.chains)


def in_one_class(form: Form) -> Form:
    plant = {key: value for key, value in form.plant.items() if not key.startswith("small_")}
    return with_nodes(Form(plant, form.chains), lambda node: {key: node[key] for key in node if key != "class"})


VARIANTS: dict[str, Callable[[Form], Form]] = {
    "shuffled": shuffled,
    "tight-first": lambda form: in_order(form, lambda chain: int(chain["deadline_us"])),
    "loose-first": lambda form: in_order(form, lambda chain: -int(chain["deadline_us"])),
    "more-memory": with_twice_the_memory,
    "exact-paces": with_exact_paces,
    "one-tree": in_one_tree,
    "one-class": in_one_class,
    "unassigned": lambda form: in_one_class(in_one_tree(form))}


def schedule(form: Form, folder: Path, cycles: int = 0) -> Held:
    (plant, scenario), ledger = save(form, folder), folder / "ledger.json"
    report = json.loads(run(BIN, "schedule", plant, scenario, "--ledger", ledger, "-o", "json"))
    (folder / "report.json").write_text(json.dumps(report))
    run(BIN, "verify", plant, ledger)
    if cycles:
        run(sys.executable, "-B", "tests/faults/check_ledger.py", plant, ledger)
        played = json.loads(run(BIN, "simulate", plant, ledger, "--cycles", cycles, "--aim", 5 * cycles,
                                "--threads", 1, "-o", "json"))
        if played["packets"]["dropped"] or played["packets"]["longest_stay"] > 1:
            sys.exit(f"{folder}: a packet was dropped or passed its bound: {played['packets']}")
    protected = [status for status in json.loads(ledger.read_text())["chains"]
                 if "exposed" in status and not status["spec"].get("standby")]
    return Held(report["chains"], len(protected), sum(not status.get("fallbacks") for status in protected),
                report["planning_us"]["mean"] / 1e3, report["planning_us"]["p99"] / 1e3)


def losses(form: Form) -> dict[str, list[str]]:
    """The servers of the zone that has the most, and the switch with the most trunks."""
    nodes = {node["id"]: node for node in form.plant["nodes"]}
    (zone, _), = Counter(node["zone"] for node in nodes.values() if node["kind"] == "edge").most_common(1)
    trunks = [link for link in form.plant["links"] if all(nodes[link[end]]["kind"] == "switch" for end in "ab")]
    (switch, _), = Counter(link[end] for link in trunks for end in "ab").most_common(1)
    return {f"room {zone}": [name for name, node in nodes.items() if node["kind"] == "edge" and node["zone"] == zone],
            f"switch {switch}": [switch]}


def with_more_trees(form: Form, folder: Path) -> Form:
    bare = Form({key: value for key, value in form.plant.items() if key != "trees"}, form.chains)
    bare = with_nodes(bare, lambda node: {key: node[key] for key in node if key not in ("host", "class")})
    files = save(bare, folder)
    run(BIN, "assign", *files, "--hosts", 3, "--more-trees", "--out", files[0])
    return load(folder)


def lose(name: str, form: Form, folder: Path) -> Iterator[str]:
    for what, nodes in losses(form).items():
        plant, scenario = save(form, folder / name)
        with scenario.open("a") as file:
            print(json.dumps({"at_ms": 1, "op": "fail", "how": "kill", "nodes": nodes}), file=file)
        report = json.loads(run(BIN, "schedule", plant, scenario, "-o", "json"))
        yield (f"  {name:12} {report['admitted']:6}, without {what}: "
               f"{report['revoked']} of {report['displaced']} revoked")


def describe(name: str, held: Held, whole: Held) -> str:
    return (f"  {name:12} {held.chains:6} {held.chains / whole.chains:7.1%} {held.empty:5} of {held.protected:<5}"
            f"{held.mean_ms:8.2f} {held.p99_ms:8.2f}")


def measure(family: str, seed: int, folder: Path, args: argparse.Namespace) -> str:
    agents, deployed = both_forms(family, seed, folder)
    whole = schedule(agents, folder / "agents")
    lines = [f"{family}, seed {seed}: {len(agents.chains)} chains offered", describe("agents", whole, whole),
             describe("deployed", schedule(deployed, folder / "deployed", args.cycles), whole)]
    lines += [describe(name, schedule(VARIANTS[name](deployed), folder / name), whole) for name in args.variants]
    if args.losses:
        forms = {"agents": agents, "deployed": deployed, "exact-paces": with_exact_paces(deployed),
                 "more-trees": with_more_trees(deployed, folder / "more-trees")}
        lines += [line for name, form in forms.items() for line in lose(name, form, folder / "losses")]
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--families", nargs="+", choices=FAMILIES, default=FAMILIES)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--variants", nargs="*", choices=list(VARIANTS), default=list(VARIANTS)[:4],
                        help="other orders of the chains, and other forms of the deployed plant")
    parser.add_argument("--cycles", type=int, default=0,
                        help="also check the deployed ledger from outside, and play so many cycles packet by packet")
    parser.add_argument("--losses", action="store_true",
                        help="also count what a lost room and a lost core switch revoke; this can take minutes")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--keep", type=Path, metavar="DIR", help="keep the files in DIR/FAMILY-SEED/FORM")
    args = parser.parse_args()
    print(f"  {'':12} {'held':>6} {'share':>7} {'no fallback':>13} {'mean ms':>8} {'p99 ms':>8}")
    with tempfile.TemporaryDirectory(prefix="deployed-") as scratch, ThreadPoolExecutor(args.jobs) as pool:
        for result in [pool.submit(measure, family, seed, (args.keep or Path(scratch)) / f"{family}-{seed}", args)
                       for family in args.families for seed in args.seeds]:
            print(result.result(), flush=True)


if __name__ == "__main__":
    main()
