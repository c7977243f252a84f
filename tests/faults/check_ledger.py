#!/usr/bin/env python3
"""Checks a ledger against its plant by the manual's rules, with none of the product's code. Exits 1 on a fault.

Usage: check_ledger.py PLANT.json LEDGER.json
"""
import json
import sys
from collections import defaultdict
from pathlib import Path

from checker import specs
from checker.agents import Agents
from checker.books import Books, limits_of
from checker.ports import Ports
from checker.pools import beyond_rate_bound
from checker.proof import Proof
from checker.statuses import fallbacks, present, spec_of, zone_part
from checker.topology import Paths


def _proof_faults(proof, status):
    for grant in status["grants"] + fallbacks(status):
        spec = spec_of(status, grant)
        waits = beyond_rate_bound(spec) if "pool" in spec else 0
        if fault := proof.fault(spec, grant, 0):
            yield fault
        elif (bound := proof.miss_bound(spec, grant) + waits) > min(spec.get("max_miss", 1), 1e-4) * (1 + 1e-6):
            yield f"may miss {bound:.3g} of its cycles"


def _pacer_faults(plant, cabling, status):
    """A pacer must rest between two runs. A fallback's runs replace only those that lead to a node which it covers.

    Two specs never release the same instance, so each is judged by itself. Nor do the old and the new grants of a move,
    so a fallback that drains is judged with the grant that it protects.

    A hosted camera sends its picture once for grants whose runs differ only in length, so the longest of those counts.
    """
    by_id = defaultdict(list)
    for fallback in fallbacks(status):
        by_id[fallback["id"]].append(fallback)
    for instances in [[], *by_id.values()]:
        busy, dead = defaultdict(set), instances[0]["covers"]["nodes"] if instances else []
        flowing, pictures = present(status), defaultdict(set)
        if instances and instances[0].get("phase") == "draining" and "grant" in instances[0]:
            flowing = [grant for grant in status["grants"] if grant["id"] == instances[0]["grant"]]
        for grant in flowing + instances:
            spec = spec_of(status, grant)
            period = spec.get("period_us", plant["cycle_us"]) // plant["slot_us"]
            for hop, _, message in specs.hops(grant):
                if "links" in hop and cabling.stops(hop)[-1] not in dead:
                    first, count, rate = hop["runs"][0]
                    rest = -(-cabling.frames(spec, hop, message)[1] // rate)
                    pacer = hop["from"], message, hop["pacer"], json.dumps(spec, sort_keys=True), period
                    busy[pacer].add(run := (first % period, count + rest, *hop["links"]))
                    if cabling.hosts(hop["from"]) and "covers" not in grant:
                        pictures[pacer, first % period, rate, tuple(hop["links"])].add(run)
        for (pacer, *_), runs in pictures.items():
            busy[pacer] -= runs - {max(runs)}
        for (sender, *_, period), runs in busy.items():
            starts = sorted(run[0] for run in runs)
            if any(sum(run[:2]) > following for run, following in zip(sorted(runs), [*starts[1:], starts[0] + period])):
                yield f"keeps a pacer of {sender} busy into its next run"


def _protection_faults(paths, cabling, status):
    if not present(status) or status.get("protection_missing") or "protection" not in status["spec"]:
        return
    if any(map(cabling.hosts, status.get("without", []))):
        return  # a graph is judged with all its ends, and the stretch of one that it lacks is not in the ledger
    vital, hosts = paths.vital_to(status["spec"], present(status), fallbacks(status)), {}
    for hop in present(status)[0]["hops"]:
        nodes = cabling.stops(hop) if "links" in hop else []
        for role, device, host in (("source", nodes[0], nodes[-1]), ("sink", nodes[-1], nodes[0])) if nodes else ():
            if cabling.hosts(device):
                hosts[device, role] = host
                vital -= {*nodes, *hop["links"], *(zone_part(paths.nodes[node].get("zone")) for node in nodes)}
    if lacking := [part for part in sorted(vital) if paths.must_survive(status["spec"], part, hosts)]:
        yield f"is exposed to {lacking}, and does not say protection_missing"


def faults_of(plant, ledger):
    proof, paths, books, ports = Proof(plant), Paths(plant), Books(plant), Ports(plant)
    agents = Agents(plant, ledger)
    for status in ledger["chains"]:
        status["spec"].setdefault("stages", [])
        for fault in (*_proof_faults(proof, status), *_pacer_faults(plant, proof.cabling, status),
                      *_protection_faults(paths, proof.cabling, status)):
            yield f"{status['id']} {fault}"
        books.enter(status)
        ports.enter(status)
        agents.enter(status)
    limits = limits_of(plant)
    for resource, slot in books.places():
        if (held := books.held((resource, slot))) > limits[resource]:
            yield f"slot {slot} of {resource} has {held}, and holds {limits[resource]}"
    yield from ports.faults()
    yield from agents.faults()


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    found = list(faults_of(*(json.loads(Path(path).read_text()) for path in sys.argv[1:])))
    print(*found[:20], f"{len(found)} faults", sep="\n")
    sys.exit(bool(found))
