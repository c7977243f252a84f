#!/usr/bin/env python3
"""How many chains a plant holds on passive switches, as a share of what it holds with an agent on every switch.

Each case is planned twice by `schedule`, from the same initial load. The passive ledger is then checked by `verify`,
by the outside checker, and by `simulate`, packet by packet. Run it from the root of a checkout.
"""
import argparse
import itertools
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]
BIN = os.environ.get("HOLLOWMERE_BIN", "build/bin/hollowmere")


class Case(NamedTuple):
    family: str  # "steelworks", or one of plants.py
    port_bytes: int = 0  # of the steelworks; the others go by each switch's speed
    stall_us: int = 0  # of every sender; by default, each one's jitter
    protection: str = "none"
    attached: bool = False


CASES = {
    "512k": Case("steelworks", 512_000, 500),
    "128k": Case("steelworks", 128_000, 500),
    "512k-noisy": Case("steelworks", 512_000, 4_300),
    "128k-noisy": Case("steelworks", 128_000, 4_300),
    "512k-edge": Case("steelworks", 512_000, 500, "edge"),
    "512k-edge-attached": Case("steelworks", 512_000, 500, "edge", attached=True),
    "rooms": Case("rooms"),
    "campus": Case("campus"),
    "rings": Case("rings"),
}


def run(*words: object) -> str:
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"{' '.join(map(str, words))} failed:\n{done.stdout[:2000]}{done.stderr[-2000:]}")
    return done.stdout


def attach(load: list[Json], plant_file: Path) -> None:
    """Gives every chain real frames. Agents can carry any amount, so that only links and lanes limit either plan."""
    for event in load:
        event["chain"]["attached"] = True
        for stage in event["chain"]["stages"]:
            stage.setdefault("program", "model")
    plant = json.loads(plant_file.read_text())
    for node in plant["nodes"]:
        node["carry_mbps"] = 400_000
    plant_file.write_text(json.dumps(plant))


def generate(case: Case, seed: int, folder: Path) -> None:
    """Writes plant.json, and the initial load as load.jsonl."""
    if case.family == "steelworks":
        run(BIN, "generate", folder, "--chains", 6000, "--seconds", 0, "--seed", seed)
    else:
        run(sys.executable, Path(__file__).with_name("plants.py"), case.family, folder, seed)
    events = [json.loads(line) for line in (folder / "scenario.jsonl").read_text().splitlines()]
    load = [event for event in events if event["at_ms"] == 0]
    for event in load if case.protection != "none" else []:
        event["chain"]["protection"] = case.protection
    if case.attached:
        attach(load, folder / "plant.json")
    (folder / "load.jsonl").write_text("".join(json.dumps(event) + "\n" for event in load))


def buffers(case: Case, speeds: list[float]) -> Json:
    """A switch is of the class of its fastest port."""
    if not case.port_bytes and max(speeds) > 10_000:
        return {"buffer_bytes": 32_000_000}
    each = case.port_bytes or (128_000 if max(speeds) <= 1_000 else 1_000_000)
    return {"buffer_bytes": each * len(speeds), "port_buffer_bytes": each}


def make_passive(case: Case, folder: Path) -> None:
    """Writes passive.json. The steelworks' noisy hops stand for switches that are processes, so they go."""
    plant = json.loads((folder / "plant.json").read_text())
    speeds: dict[str, list[float]] = {node["id"]: [] for node in plant["nodes"]}
    for link in plant["links"]:
        speeds[link["a"]].append(link["mbps"])
        speeds[link["b"]].append(link["mbps"])
        if case.family == "steelworks":
            del link["jitter"]
    if case.stall_us:
        plant["jitter"]["stall"] = {"table": [[case.stall_us, 0]]}
    for node in plant["nodes"]:
        if node["kind"] == "switch":
            node.pop("carry_mbps", None)
            node |= {"passive": True, **buffers(case, speeds[node["id"]])}
        elif case.stall_us:
            node["stall"] = "stall"
    (folder / "passive.json").write_text(json.dumps(plant))


def schedule(plant: Path) -> Json:
    report: Json = json.loads(run(BIN, "schedule", plant, plant.with_name("load.jsonl"), "--ledger",
                                  plant.with_name("ledger.json"), "-o", "json"))
    return report


def measure(name: str, seed: int, cycles: int) -> str:
    with tempfile.TemporaryDirectory(prefix="passive-") as path:
        folder = Path(path)
        generate(CASES[name], seed, folder)
        make_passive(CASES[name], folder)
        agents, passive = schedule(folder / "plant.json"), schedule(folder / "passive.json")
        files = folder / "passive.json", folder / "ledger.json"
        run(BIN, "verify", *files)
        run(sys.executable, "-B", "tests/faults/check_ledger.py", *files)
        packets = json.loads(run(BIN, "simulate", *files, "--cycles", cycles, "--threads", 1, "-o", "json"))["packets"]

    def compare(key: str) -> str:
        part, whole = (report[key] or report["chains"] for report in (passive, agents))
        return f"{part} of {whole} ({part / whole:.1%})"

    return (f"{name}, seed {seed}: held {compare('chains')}, at the 30th refusal "
            f"{compare('admitted_before_30th_refusal')}; "
            f"{passive['planning_us']['mean']:.0f} us a plan against {agents['planning_us']['mean']:.0f}; "
            f"{packets['dropped']} of {packets['sent']} packets dropped, longest stay {packets['longest_stay']:.1%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cases", nargs="+", choices=list(CASES), default=list(CASES))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--cycles", type=int, default=5, help="of each chain, in the simulation")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--write", type=Path, metavar="DIR", help="only write each passive workload to DIR/CASE-SEED")
    args = parser.parse_args()
    if args.write:
        for name, seed in itertools.product(args.cases, args.seeds):
            folder = args.write / f"{name}-{seed}"
            generate(CASES[name], seed, folder)
            make_passive(CASES[name], folder)
            (folder / "passive.json").replace(folder / "plant.json")
        return
    with ThreadPoolExecutor(args.jobs) as pool:
        for result in [pool.submit(measure, name, seed, args.cycles) for name in args.cases for seed in args.seeds]:
            print(result.result(), flush=True)


if __name__ == "__main__":
    main()
