"""The clients that change things. Each owns its chains, and asks again with the same key until it has a decision.

Every change carries its key as its message, so the judge can trace each revision to the call that caused it.
"""
import itertools
import random
import sys
import time
from datetime import datetime, timezone
from pathlib import Path

from caller import NO_ANSWER, Caller
from tape import Json, Tape, background, read_setup, sleep_until
from works import draw_spec

UNDECIDED = (NO_ANSWER, 429, 503)


class Operator:
    def __init__(self, name: str, setup: Json, caller: Caller, tape: Tape):
        self.name, self.setup, self.caller, self.tape = name, setup, caller, tape
        self.chance = random.Random(f"{setup['seed']}{name}")
        self.numbers = itertools.count()
        self.specs: dict[str, Json] = {}

    def call(self, act: str, method: str, path: str, body: Json | None = None, query: str = "") -> tuple[int, Json]:
        key = f"{self.name}.{next(self.numbers)}"
        path += f"?message={key}{query}"
        decisions = 2 if self.chance.random() < 0.15 and act not in ("load", "drain", "probe") else 1
        while True:
            controller, sent = self.chance.randrange(len(self.caller.hosts)), time.time()
            code, answer = self.caller.ask(controller, method, path, body, key, 120 if act == "load" else 2.5)
            self.tape.write("call", act=act, key=key, controller=controller, path=path, body=body, sent=sent,
                            code=code, answer=answer)
            decisions -= code not in UNDECIDED
            if not decisions:
                return code, answer
            time.sleep(0.03)

    def spec(self, name: str | None = None) -> Json:
        return draw_spec(self.chance, self.setup["routes"], name or f"{self.name}-{next(self.numbers)}")

    def put(self, act: str, spec: Json, query: str = "") -> None:
        if self.call(act, "PUT", f"/v1/chains/{spec['id']}", spec, query)[0] == 200 and "dry_run" not in query:
            self.specs[spec["id"]] = spec

    def retire(self, name: str) -> None:
        self.call("retire", "DELETE", f"/v1/chains/{name}")
        del self.specs[name]

    def changeover(self, act: str, puts: list[Json], retires: list[str], **more: object) -> Json:
        changes = [{"op": "retire", "id": name} for name in retires] + [{"op": "put", "chain": spec} for spec in puts]
        code, answer = self.call(act, "POST", "/v1/changeovers", {"changes": changes, **more})
        if code != 200:
            return {}
        self.specs |= {result["id"]: result["spec"] for result in answer["results"] if "spec" in result}
        return answer

    def timed(self, puts: list[Json], retires: list[str]) -> None:
        due = time.time() + self.chance.uniform(1.4, 5)
        at = datetime.fromtimestamp(due, timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")
        if self.changeover("timed", puts, retires, at=at) and self.chance.random() < 0.25:
            time.sleep(self.chance.uniform(0, 1))
            self.call("cancel", "DELETE", f"/v1/changeovers/{at}")

    def own(self, count: int) -> list[str]:
        return self.chance.sample(sorted(self.specs), min(count, len(self.specs)))

    def churn(self) -> None:
        """Asks for more than it gives up, so the plant stays full and newcomers compete with every repair."""
        act = self.chance.choice(["add"] * 8 + ["move", "edit", "retire", "retire", "atomic", "room", "dry"])
        names = self.own(2)
        if act in ("add", "room", "dry") or len(names) < 2:
            self.put(act if act in ("room", "dry") else "add", self.spec(),
                     {"room": "&make_room=true", "dry": "&dry_run=true"}.get(act, ""))
        elif act == "move":
            self.put(act, self.spec(names[0]))
        elif act == "edit":
            self.put(act, self.specs[names[0]] | {"labels": {"shift": str(next(self.numbers))}})
        elif act == "retire":
            self.retire(names[0])
        elif self.changeover(act, [self.spec(), self.spec(names[1])], names[:1], atomic=True):
            del self.specs[names[0]]
        time.sleep(self.chance.expovariate(8))

    def plan_ahead(self) -> None:
        names = self.own(2)
        puts = [self.spec(self.chance.choice([None, *names[:1]]))]
        if names and self.chance.random() < 0.5:
            puts = [self.specs[names[0]] | {"bytes": self.chance.randrange(1000, 30000)}]
        self.timed(puts + [self.spec()] * self.chance.randrange(2), names[1:] if self.chance.random() < 0.3 else [])
        if names and self.chance.random() < 0.1:
            self.put("edit", self.specs[names[0]] | {"priority": self.chance.randrange(10)})
        time.sleep(self.chance.expovariate(4))

    def rework_real(self) -> None:
        """A source sees its spec's `bytes`, so each new value shows at the sink just when the switch was made."""
        specs = [spec | {"bytes": 20001 + next(self.numbers)} for spec in self.chance.sample(self.setup["attached"], 2)]
        if self.chance.random() < 0.6:
            self.timed(specs, [])
        else:
            self.put("move", specs[0])
        time.sleep(self.chance.uniform(0.5, 2.5))

    def maintain(self) -> None:
        time.sleep(self.chance.uniform(3, 12))
        if self.chance.random() < 0.3 and self.setup["chains"] < 1000:
            self.call("drain", "POST", "/v1/rebalance")
            return
        node = self.chance.choice([node["id"] for node in self.setup["plant"]["nodes"] if node["kind"] == "edge"])
        for action in ("drain", "uncordon"):
            self.call("drain", "POST", "/v1/maintenance", {"action": action, "nodes": [node]})
            time.sleep(1.5)

    def work(self, job: str, share: int, end: float) -> None:
        specs = self.setup["attached"] if job == "rework_real" else [self.spec() for _ in range(share)]
        for at in range(0, len(specs), 200):
            self.changeover("load", specs[at:at + 200], [])
        while time.time() < end - (13 if job == "maintain" else 0):
            getattr(self, job)()
        for name in self.own(min(len(self.specs) // 2, 30) if job == "churn" else 0):
            self.retire(name)

    def probe_room(self) -> None:
        """At rest, asks whether there is room for the chains that still wait for it."""
        for status in self.caller.ask(0, "GET", "/v1/ledger", timeout=10)[1].get("chains", [])[:500]:
            waits = status["state"] == "revoked" and status["spec"].get("readmit")
            if (waits or status.get("protection_missing") or status.get("standby_missing")) and "next" not in status:
                name = status["id"] + "-probe"
                self.call("probe", "PUT", f"/v1/chains/{name}", status["spec"] | {"id": name}, "&dry_run=true")


def main(folder: Path, zero: float) -> None:
    setup = read_setup(folder)
    caller, tape, end = Caller(folder, setup), Tape(folder, "operators"), zero + setup["seconds"]
    while not caller.ask(0, "GET", "/v1/cluster")[1].get("ready"):
        time.sleep(0.1)
    time.sleep(1.5)
    jobs = ["rework_real"] if setup["attached"] else ["churn"] * 3 + ["plan_ahead"]
    for i, job in enumerate(jobs + ["maintain"]):
        background(Operator(f"op{i}", setup, caller, tape).work, job, setup["chains"] // 4 * (job in jobs), end)
    sleep_until(end + 9)
    Operator("prober", setup, caller, tape).probe_room()


if __name__ == "__main__":
    main(Path(sys.argv[1]), float(sys.argv[2]))
