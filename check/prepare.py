"""Writes a run's folder: its plant, who runs where, its faults, its certificates and its clock shim."""
import argparse
import json
import shutil
import subprocess
from pathlib import Path

from scenes import draw_faults
from tape import Json
from works import PLANTS, Works

HERE = Path(__file__).resolve().parent


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", type=Path, default=HERE.parent / "build/bin/hollowmere")
    parser.add_argument("--next-program", type=Path, help="the build to which the scene `roll` upgrades")
    parser.add_argument("--plant", choices=PLANTS, default="ring")
    parser.add_argument("--mix", default="all", help="all, signals, network, programs, or scenes with commas")
    parser.add_argument("--scenes", type=int, default=0, help="how many; by default each of the mix once")
    parser.add_argument("--controllers", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)


def place(works: Works, controllers: int, machines: int) -> Json:
    """Machine 0 has the clients, the next ones a controller each, and the rest share the agents."""
    processes: Json = {f"controller-{i}": {"role": "controller", "index": i, "machine": 1 + i, "ports": [7402]}
                       for i in range(controllers)}
    for i, nodes in enumerate(works.agents):
        machine = 1 + controllers + i % (machines - 1 - controllers)
        agent = f"agent-{nodes[0]}"
        processes[agent] = {"role": "agent", "nodes": nodes, "machine": machine, "ports": [7500 + 2 * i, 7501 + 2 * i]}
        devices = {link["b"] for link in works.plant["links"] if link["a"] in nodes} if works.attached else set()
        wanted = {(role, spec[role], spec["id"]) for spec in works.attached for role in ("source", "sink")
                  if spec[role] in devices}
        wanted |= {("stage", node["id"], stage["program"]) for spec in works.attached for stage in spec["stages"]
                   for node in works.plant["nodes"] if node["kind"] == "edge" and node["id"] in nodes}
        for part, node, name in sorted(wanted):
            processes[f"{part}-{node}-{name}"] = {"role": "program", "part": part, "node": node, "name": name,
                                                  "machine": machine}
    return processes


def prepare(options: argparse.Namespace, addresses: list[str]) -> None:
    folder: Path = options.folder
    works = PLANTS[options.plant]()
    folder.mkdir(parents=True)
    setup: Json = {"plant": works.plant, "routes": works.routes, "chains": works.chains, "traffic": works.traffic,
                   "attached": works.attached, "seed": options.seed, "addresses": addresses,
                   "controllers": addresses[1:1 + options.controllers], "load_s": 8 + works.chains / 500,
                   "processes": place(works, options.controllers, len(addresses))}
    setup["faults"], setup["seconds"] = draw_faults(setup, options.seed, options.mix, options.scenes)
    (folder / "setup.json").write_text(json.dumps(setup))
    (folder / "plant.json").write_text(json.dumps(works.plant))
    shutil.copy(options.program, folder / "hollowmere")
    if options.next_program:
        shutil.copy(options.next_program, folder / "hollowmere-next")
    agents = [f"--agent={nodes[0]}={','.join(nodes)}" for nodes in works.agents]
    subprocess.run([str(options.program), "certs", "--dir", str(folder / "certs"), "--controllers",
                    ",".join(setup["controllers"]), *agents], check=True, capture_output=True)
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", folder / "clock_shim.so", HERE / "clock_shim.c"], check=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser)
    parser.add_argument("--addresses", required=True, help="each machine's IPv4 address or name, with commas")
    arguments = parser.parse_args()
    prepare(arguments, arguments.addresses.split(","))
