"""Makes a campus, chooses its attached chains and its faults, and shares its agents out over the machines."""
import argparse
import json
import random
import subprocess
from collections import defaultdict
from pathlib import Path

from layout import Json

FAULT_S = 12  # how long a part stays away


def attach(events: list[Json], options: argparse.Namespace) -> dict[str, Json]:
    """Attaches a share of each kind of chain. One kind shares one program. Returns the attached specs by their ids."""
    attached: dict[str, Json] = {}
    luck: dict[str, bool] = {}
    for spec in (event["chain"] for event in events if event["op"] == "put"):
        hz = spec.get("rate_hz") or 1e6 / spec["period_us"]
        chance = min(options.real_hz / hz, options.real_bytes / hz / spec["bytes"])
        if luck.setdefault(spec["id"], random.Random(spec["id"]).random() < chance):
            spec["attached"] = True
            spec["stages"][0]["program"] = f"model-{spec['stages'][0]['needs'][0]}-{spec['deadline_us'] // 50_000}"
            attached[spec["id"]] = spec
    return attached


def roles_by_server(plant: Json, attached: dict[str, Json]) -> dict[str, list[str]]:
    nodes = {node["id"]: node for node in plant["nodes"]}
    roles = defaultdict(list)
    for spec in attached.values():
        for role in ("source", "sink"):
            for host in nodes[spec[role]]["host"]:
                roles[host].append(f"{role} {spec[role]} {spec['id']}")
    programs = sorted({(spec["stages"][0]["program"], spec["stages"][0]["needs"][0]) for spec in attached.values()})
    for node in (node for node in plant["nodes"] if node["kind"] == "edge"):
        own = [f"stage {node['id']} {name}" for name, chip in programs if chip in node["labels"]]
        roles[node["id"]] += own * node["lanes"]
    return roles


def plan_faults(plant: Json, seconds: float) -> list[Json]:
    """Each is in another building, if there are enough. A room is a building's servers, and keeps its switches."""
    zone_of = {node["id"]: node["zone"] for node in plant["nodes"] if node["kind"] == "edge"}
    zones = list(dict.fromkeys(zone_of.values()))
    rack_of = {link["a"]: link["b"] for link in plant["links"] if link["a"] in zone_of}

    def room(number: int) -> list[str]:
        return [server for server, zone in zone_of.items() if zone == zones[number % len(zones)]]

    def rack(number: int) -> list[str]:
        return [server for server in room(number) if rack_of[server] == rack_of[room(number)[0]]]

    faults: list[Json] = [
        {"name": "a server", "paused": room(0)[:1]},
        {"name": "a rack", "paused": rack(2)},
        {"name": "a room", "paused": room(4)},
        {"name": "a room and the leader", "paused": room(7), "leader": True},
        {"name": "two rooms in a row", "paused": room(10), "then_paused": room(13)},
        {"name": "a core switch", "switches": [f"{zones[16 % len(zones)]}-door0"]},
        {"name": "all controllers restart", "restart": True},
        {"name": "all controllers restart as a rack fails", "restart": True, "paused": rack(18)},
        {"name": "the leader", "leader": True}]
    step = seconds / (len(faults) + 2)
    return [fault | {"at": step * (2 + index), "for": min(FAULT_S, step / 2)} for index, fault in enumerate(faults)]


def declare_machines(plant: Json, pauses: Path, round_trip_us: int) -> None:
    """As the manual tells a user to. A round trip between two servers passes four of their cables."""
    plant["jitter"] |= json.loads(pauses.read_text())["jitter"]
    plant["clock_error_us"] = max(plant["clock_error_us"], round_trip_us)
    servers = {node["id"]: node for node in plant["nodes"] if node["kind"] == "edge"}
    for server in servers.values():
        del server["jitter"], server["stall"]
        server["pauses"] = "host"
    for link in (link for link in plant["links"] if link["a"] in servers):
        link["delay_us"] += round_trip_us // 4


def prepare(options: argparse.Namespace) -> None:
    folder: Path = options.dir
    binary = folder.parent / "hollowmere"
    subprocess.run([binary, "generate", folder, "--topology", "campus", "--edge-nodes", str(options.servers),
                    "--seed", str(options.seed), "--seconds", str(options.seconds),
                    "--changes-per-second", str(options.changes_per_second),
                    *([] if options.agent_switches else ["--hosted"])], check=True)
    plant = json.loads((folder / "plant.json").read_text())
    if options.pauses:
        declare_machines(plant, options.pauses, options.round_trip_us)
        (folder / "plant.json").write_text(json.dumps(plant))
    events = [json.loads(line) for line in (folder / "scenario.jsonl").read_text().splitlines()]
    (folder / "scenario.jsonl").unlink()
    roles = {} if options.agent_switches else roles_by_server(plant, attach(events, options))
    for name, is_later in (("load", False), ("changes", True)):
        (folder / f"{name}.jsonl").write_text(
            "".join(json.dumps(event) + "\n" for event in events if bool(event["at_ms"]) == is_later))
    controllers, hosts = options.controllers.split(","), options.hosts.split(",")
    zones = list(dict.fromkeys(node["zone"] for node in plant["nodes"]))
    nodes = [node["id"] for node in sorted(plant["nodes"], key=lambda node: zones.index(node["zone"]))
             if node["kind"] != "device" and not node.get("passive")]
    agents = [{"node": node, "machine": len(controllers) + index * len(hosts) // len(nodes),
               "roles": roles.get(node, [])} for index, node in enumerate(nodes)]
    faults = plan_faults(plant, options.seconds)
    switches = {switch for fault in faults for switch in fault.get("switches", [])}
    switch_of = {link["id"]: end for link in plant["links"] for end in (link["a"], link["b"]) if end in switches}
    (folder / "layout.json").write_text(json.dumps({
        "controllers": controllers, "hosts": controllers + hosts, "agents": agents, "seconds": options.seconds,
        "faults": faults, "switch_of": switch_of}))
    subprocess.run([binary, "certs", "--dir", folder / "certs", "--controllers", options.controllers,
                    "--agent", *(f"{node}={node}" for node in nodes)], check=True, stdout=subprocess.DEVNULL)
