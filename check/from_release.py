"""Upgrades a full plant from an earlier release by the manual's steps, and compares what clients see."""
import argparse
import json
import os
import random
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

from evidence import Tally, present
from judge_books import Books
from tape import Json
from works import PLANTS, draw_spec

SINCE_ADDED = ("protection", "survival_us", "readmit", "program", "memory_mb", "wcet_us_on")


def as_of_release(document: Json) -> Json:
    plain: Json = json.loads(json.dumps(document),
                             object_hook=lambda fields: {k: v for k, v in fields.items() if k not in SINCE_ADDED})
    return plain


class Cluster:
    def __init__(self, program: Path, folder: Path, *how: str):
        self.program, self.folder = program, folder
        self.command("up", *how)
        self.about = json.loads((folder / "cluster.json").read_text())

    def command(self, *arguments: str) -> None:
        subprocess.run([self.program, *arguments, "--dir", self.folder], check=True, stdout=subprocess.DEVNULL)

    def ask(self, method: str, path: str, body: Json | None = None, key: str | None = None) -> Json:
        request = urllib.request.Request(
            random.choice(self.about["controllers"])["url"] + path, body and json.dumps(body).encode() or None,
            {"Authorization": "Bearer " + self.about["token"]} | ({"Idempotency-Key": key} if key else {}),
            method=method)
        try:
            answer: Json = json.load(urllib.request.urlopen(request, timeout=30))
        except urllib.error.HTTPError as refusal:
            answer = json.load(refusal)
        return answer

    def chains(self, path: str = "/v1/ledger") -> dict[str, Json]:
        return {chain["id"]: chain for chain in self.ask("GET", path)["chains"]}


def compare(new: Cluster, plant: Json, puts: list[tuple[Json, Json]], old: dict[str, Json], tally: Tally) -> None:
    time.sleep(4)
    now, first, books = new.chains(), new.chains("/v1/delivery"), Books(plant)
    for name, was in old.items():
        status = now[name]
        tally.hold("a chain keeps its spec and state", status["spec"] == was["spec"] and status["revision"] >=
                   was["revision"] and (status["state"] == "revoked") == (was["state"] == "revoked"), f"{was} {status}")
        tally.hold("the ledger fits", not books.enter(status, 1), name)
        tally.checked["grants that still cut frames"] += sum("cuts_frames" in grant for grant in present(status))
    for spec, answer in puts:
        again = new.ask("PUT", f"/v1/chains/{spec['id']}", spec, spec["id"])
        tally.hold("a key stands", ("state" in again) == ("state" in answer)
                   and again.get("revision") == answer.get("revision"), f"{answer} {again}")
    time.sleep(2)
    for name, counts in new.chains("/v1/delivery").items():
        if name in old and old[name]["state"] != "revoked":
            tally.hold("a chain delivers, and loses nothing", counts["on_time"] > first[name]["on_time"]
                       and counts["missed"]["lost"] == first[name]["missed"]["lost"], f"{first[name]} {counts}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("folder", "release", "program"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--plant", choices=["ring", "daisy", "tree"], default="ring")
    parser.add_argument("--crash", action="store_true", help="kill the release, instead of stopping it")
    options, tally, chance = parser.parse_args(), Tally(), random.Random(1)
    folder, works = options.folder, PLANTS[options.plant]()
    plant = as_of_release(works.plant)
    folder.mkdir(parents=True)
    (folder / "plant.json").write_text(json.dumps(plant))
    old = Cluster(options.release, folder / "cluster", str(folder / "plant.json"))
    try:
        specs = [as_of_release(draw_spec(chance, works.routes, f"c{i}")) for i in range(works.chains)]
        puts = [(spec, old.ask("PUT", f"/v1/chains/{spec['id']}", spec, spec["id"])) for spec in specs]
        os.kill(next(a["pid"] for a in old.about["agents"] if a["nodes"][0].startswith("e")), signal.SIGKILL)
        time.sleep(3)
        chains = old.chains()
        old.command("backup", str(folder / "backup"))
        for process in (old.about["controllers"] + old.about["agents"]) * options.crash:
            subprocess.run(["kill", "-KILL", str(process["pid"])], capture_output=True)
    finally:
        old.command("down")
    ways: dict[str, list[str]] = {"cluster": [], "restored": ["--backup", str(folder / "backup")]}
    for name, how in ways.items():
        new = Cluster(options.program, folder / name, *how)
        try:
            compare(new, plant, puts, chains, tally)
            (folder / f"{name}.json").write_text(json.dumps(new.ask("GET", "/v1/ledger")))
        finally:
            new.command("down")
    print(dict(tally.checked), *(f"BROKEN {len(texts)} times, {rule}: {texts[0]}"
                                 for rule, texts in tally.violations.items()), sep="\n")
    return 1 if tally.violations else 0


if __name__ == "__main__":
    sys.exit(main())
