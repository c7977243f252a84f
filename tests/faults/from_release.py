"""Upgrades a full plant from an earlier release by a full stop, and by a backup, and compares what clients see."""
import argparse
import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from checker.books import Books, limits_of
from endpoint import Access
from works import PLANTS, draw_spec

SINCE_ADDED = ("protection", "survival_us", "readmit", "program", "memory_mb", "wcet_us_on")


def as_of_release(document):
    plain = json.loads(json.dumps(document),
                       object_hook=lambda fields: {k: v for k, v in fields.items() if k not in SINCE_ADDED})
    return plain


class Cluster:
    def __init__(self, program, folder, *how):
        self.program, self.folder = program, folder
        self.command("up", *how)
        self.about = json.loads((folder / "cluster.json").read_text())

    def command(self, *arguments):
        subprocess.run([self.program, *arguments, "--dir", self.folder], check=True, stdout=subprocess.DEVNULL)

    def ask(self, method, path, body=None, key=None):
        access = Access([entry["url"] for entry in self.about["controllers"]], self.about["token"])
        return random.choice(access.endpoints()).call(method, path, body, key and {"Idempotency-Key": key}).body

    def chains(self, path="/v1/ledger"):
        return {chain["id"]: chain for chain in self.ask("GET", path)["chains"]}


def differences(new, plant, puts, old):
    time.sleep(4)
    now, first, books, limits = new.chains(), new.chains("/v1/delivery"), Books(plant), limits_of(plant)
    for name, was in old.items():
        status = now[name]
        if (status["spec"] != was["spec"] or status["revision"] < was["revision"]
                or (status["state"] == "revoked") != (was["state"] == "revoked")):
            yield f"{was} has become {status}"
        if any(books.held(place) > limits[place[0]] for place in books.enter(status)):
            yield f"{name} does not fit"
    for spec, answer in puts:
        again = new.ask("PUT", f"/v1/chains/{spec['id']}", spec, spec["id"])
        if ("state" in again, again.get("revision")) != ("state" in answer, answer.get("revision")):
            yield f"a key gave {answer}, and now gives {again}"
    time.sleep(2)
    for name, counts in new.chains("/v1/delivery").items():
        if name in old and old[name]["state"] != "revoked" and (
                counts["on_time"] <= first[name]["on_time"]
                or counts["missed"]["lost"] != first[name]["missed"]["lost"]):
            yield f"the counts went from {first[name]} to {counts}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("folder", "release", "program"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--plant", choices=["ring", "daisy", "tree"], default="ring")
    parser.add_argument("--crash", action="store_true", help="kill the release, instead of stopping it")
    options, found, chance = parser.parse_args(), [], random.Random(1)
    folder, works = options.folder, PLANTS[options.plant]()
    plant = as_of_release(works.plant)
    folder.mkdir(parents=True)
    (folder / "plant.json").write_text(json.dumps(plant))
    old = Cluster(options.release, folder / "cluster", str(folder / "plant.json"))
    try:
        specs = [as_of_release(draw_spec(chance, vars(works), f"c{i}", False)) for i in range(works.chains)]
        puts = [(spec, old.ask("PUT", f"/v1/chains/{spec['id']}", spec, spec["id"])) for spec in specs]
        os.kill(next(a["pid"] for a in old.about["agents"] if a["nodes"][0].startswith("e")), signal.SIGKILL)
        time.sleep(3)
        chains = old.chains()
        old.command("backup", str(folder / "backup"))
        for process in (old.about["controllers"] + old.about["agents"]) * options.crash:
            subprocess.run(["kill", "-KILL", str(process["pid"])], capture_output=True)
    finally:
        old.command("down")
    ways = {"cluster": [], "restored": ["--backup", str(folder / "backup")]}
    for name, how in ways.items():
        new = Cluster(options.program, folder / name, *how)
        try:
            found += differences(new, plant, puts, chains)
            (folder / f"{name}.json").write_text(json.dumps(new.ask("GET", "/v1/ledger")))
        finally:
            new.command("down")
    print(*found, f"{len(found)} differences in {len(chains)} chains", sep="\n")
    return bool(found)


if __name__ == "__main__":
    sys.exit(main())
