"""Writes a run's folder: its plant, who runs where, its faults, its certificates and the programs that it runs."""
import json
import shutil
import subprocess
from pathlib import Path

from checker import specs
from hosts.scenes import draw_faults
from local_cluster import BINARY
from works import PLANTS, PROGRAMS


def add_options(parser):
    parser.add_argument("--program", type=Path, default=BINARY)
    parser.add_argument("--next-program", type=Path, help="the build to which the scene `roll` upgrades")
    parser.add_argument("--plant", choices=PLANTS, default="ring")
    parser.add_argument("--mix", default="all", help="all, signals, network, programs, or scenes with commas")
    parser.add_argument("--scenes", type=int, default=0, help="how many; by default each of the mix once")
    parser.add_argument("--controllers", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)


def place(works, controllers, machines):
    """Machine 0 has the clients, the next ones a controller each, and the rest share the agents."""
    processes = {f"controller-{i}": {"kind": "controller", "index": i, "machine": 1 + i, "ports": [7402]}
                 for i in range(controllers)}
    for i, nodes in enumerate(works.agents):
        machine = 1 + controllers + i % (machines - 1 - controllers)
        agent = f"agent-{nodes[0]}"
        processes[agent] = {"kind": "agent", "nodes": nodes, "machine": machine, "ports": [7500 + 2 * i, 7501 + 2 * i]}
        devices = {link["b"] for link in works.plant["links"] if link["a"] in nodes} if works.attached else set()
        wanted = {(role, node, spec["id"]) for spec in works.attached for role, ends in
                  [("source", specs.sources(spec)), ("sink", specs.sinks(spec))] for node in ends if node in devices}
        wanted |= {("stage", node["id"], name) for name in PROGRAMS * bool(works.attached)
                   for node in works.plant["nodes"] if node["kind"] == "edge" and node["id"] in nodes}
        for role, node, name in sorted(wanted):
            processes[f"{role}-{node}-{name}"] = {"kind": "program", "machine": machine,
                                                  "program": {"role": role, "node": node, "name": name}}
    return processes


def prepare(options, addresses):
    folder = options.folder
    works = PLANTS[options.plant]()
    folder.mkdir(parents=True)
    setup = {"plant": works.plant, "routes": works.routes, "chains": works.chains, "traffic": works.traffic,
             "attached": works.attached, "slowness": works.slowness, "seed": options.seed,
             "addresses": addresses, "controllers": addresses[1:1 + options.controllers],
             "load_s": 8 + works.chains / 500,
             "processes": place(works, options.controllers, len(addresses))}
    setup |= draw_faults(setup, options.seed, options.mix, options.scenes)
    (folder / "setup.json").write_text(json.dumps(setup))
    (folder / "plant.json").write_text(json.dumps(works.plant))
    shutil.copy(options.program, folder / "hollowmere")
    shutil.copy(options.next_program or options.program, folder / "hollowmere-next")
    shutil.copy(Path(BINARY).with_name("stepped_clock.so"), folder)
    agents = [f"--agent={nodes[0]}={','.join(nodes)}" for nodes in works.agents]
    subprocess.run([str(options.program), "certs", "--dir", str(folder / "certs"), "--controllers",
                    ",".join(setup["controllers"]), *agents], check=True, capture_output=True)
