"""The clients of the plants in works.py. Each owns its chains, and asks again until it has a decision."""
import hashlib
import json
import secrets
import time
from dataclasses import replace
from datetime import datetime, timezone

import works
from checker.record import now, sleep_until
from clients import Auditor, Client, Meter

# For the agents and the programs to start, and the attached chains to take their room before the plant is full.
HEAD_START_S = 5


class Operator(Client):
    pause = 0.125

    def __init__(self, run, seed, setup, share=0):
        super().__init__(run, seed)
        self.setup, self.share = setup, share
        self.name, self.specs = seed.rpartition("/")[2], {}

    def call(self, method, path, body=None, timeout=2.5):
        return self.request(method, path, body, attempts=10000, keyed=True, timeout=timeout)

    def marked(self, spec):
        """A label tells each spec from the others, so that chains can be twins in all else."""
        return spec | {"labels": {"serial": str(next(self._serials))}}

    def draw(self, name=None):
        return self.marked(works.draw_spec(self.rng, self.setup, name or f"{self.name}-{next(self._serials)}"))

    def put(self, spec, query=""):
        if self.call("PUT", self.path(spec["id"]) + query, spec).code == 200 and "dry_run" not in query:
            self.specs[spec["id"]] = spec

    def retire(self, name):
        self.call("DELETE", self.path(name))
        self.specs.pop(name, None)

    def changeover(self, puts, retires, timeout=2.5, **more):
        changes = [{"op": "retire", "id": name} for name in retires] + [{"op": "put", "chain": spec} for spec in puts]
        reply = self.call("POST", "/v1/changeovers", {"changes": changes, "atomic": False, **more}, timeout)
        if reply.code == 200:
            results = reply.body["results"][len(retires):]
            self.specs |= {spec["id"]: spec for spec, result in zip(puts, results) if "state" in result}
        return reply.code == 200

    def timed(self, puts, retires):
        due = datetime.fromtimestamp(now() + self.rng.uniform(1.4, 5), timezone.utc)
        at = due.isoformat(timespec="milliseconds").replace("+00:00", "Z")
        if self.changeover(puts, retires, at=at, atomic=True) and self.rng.random() < 0.25:
            time.sleep(self.rng.uniform(0, 1))
            self.call("DELETE", f"/v1/changeovers/{at}")

    def own(self, count):
        return self.rng.sample(sorted(self.specs), min(count, len(self.specs)))

    def step(self):
        if self.share:
            sleep_until(self.setup["zero"] - self.setup["load_s"] + HEAD_START_S)
        while self.share:
            self.changeover([self.draw() for _ in range(min(self.share, 200))], [], timeout=60)
            self.share -= min(self.share, 200)
        self.work()


class Churner(Operator):
    def work(self):
        """Asks for more than it gives up, so the plant stays full and newcomers compete with every repair."""
        act = self.rng.choice(["add"] * 8 + ["move", "edit", "retire", "retire", "atomic", "room", "dry"])
        names = self.own(2)
        if act in ("add", "room", "dry") or len(names) < 2:
            self.put(self.draw(), {"room": "?make_room=true", "dry": "?dry_run=true"}.get(act, ""))
        elif act == "move":
            self.put(self.draw(names[0]))
        elif act == "edit":
            self.put(self.marked(self.specs[names[0]]))
        elif act == "retire":
            self.retire(names[0])
        elif self.changeover([self.draw(), self.draw(names[1])], names[:1], atomic=True):
            del self.specs[names[0]]

    def close(self):
        """Frees room, which the chains that wait must then get."""
        for name in self.own(min(len(self.specs) // 2, 30)):
            self.retire(name)
        super().close()


class Scheduler(Operator):
    pause = 0.25

    def work(self):
        names = self.own(2)
        puts = [self.draw(self.rng.choice([None, *names[:1]]))]
        if names and self.rng.random() < 0.5:
            puts = [self.marked(works.resized(self.specs[names[0]], self.rng.randrange(1000, 30000)))]
        self.timed(puts + [self.draw()] * self.rng.randrange(2), names[1:] if self.rng.random() < 0.3 else [])
        if names and self.rng.random() < 0.1:
            self.put(self.marked(self.specs[names[0]] | {"priority": self.rng.randrange(10)}))


class Programmer(Operator):
    """Changes the attached chains. A source sees its spec's `bytes`, so each new value shows at the sinks just when the
    switch was made."""

    pause = 1

    def __init__(self, run, seed, setup):
        super().__init__(run, seed, setup)
        self.versions = iter(self.rng.sample(range(10000, 30000), 20000))

    def rework(self, model, may_fail=True):
        version = next(one for one in self.versions if not works.is_doomed(one) or may_fail)
        spec = json.loads(json.dumps(works.resized(model, version)).replace("PROGRAM", works.PROGRAMS[version % 2]))
        spec = self.marked(spec)
        spec["labels"] |= {"doomed": "yes"} if works.is_doomed(version) else {}
        return spec

    def work(self):
        for model in self.setup["attached"]:
            if model["id"] not in self.specs:
                self.put(self.rework(model, may_fail=False), "?make_room=true")
        specs, draw = [self.rework(model) for model in self.rng.sample(self.setup["attached"], 2)], self.rng.random()
        if draw < 0.45:
            self.timed(specs, [])
        elif draw < 0.55:
            self.changeover(specs, [], atomic=True)
        else:
            self.put(specs[0], "?make_room=true" * (draw > 0.8))


class Mechanic(Operator):
    pause = 4

    def work(self):
        if self.rng.random() < 0.3 and self.setup["chains"] < 1000:
            self.call("POST", "/v1/rebalance")
            return
        node = self.rng.choice([node["id"] for node in self.setup["plant"]["nodes"] if node["kind"] == "edge"])
        for action in ("drain", "uncordon"):
            self.call("POST", "/v1/maintenance", {"action": action, "nodes": [node]})
            time.sleep(1.5)


class Locksmith(Operator):
    """Revokes a token that has a stream open, and then tries it at every controller."""

    pause = 0.5

    def work(self):
        name, secret = f"/v1/tokens/t{next(self._serials)}", "hm_" + secrets.token_hex(24)
        made = self.call("PUT", name, {"role": "write", "sha256": hashlib.sha256(secret.encode()).hexdigest()})
        holders = replace(self.run.access, token=secret).endpoints()
        _, lines = self.rng.choice(holders).open_stream(f"/v1/events?after={made.body['revision']}", timeout=1)
        time.sleep(self.rng.random())
        revoked = self.call("DELETE", name).body["revision"]
        streamed = next((line["revision"] for line in lines if line.get("revision", 0) > revoked), None)
        codes = []
        for holder in holders:
            holder.close()
            spec = self.draw()
            codes += [holder.call("GET", "/v1/ledger", timeout=0.5).code,
                      holder.call("PUT", self.path(spec["id"]), spec, timeout=0.5).code]
            holder.close()
        self.run.record.add("token", revoked=revoked, streamed=streamed, codes=codes)


class Reader(Client):
    """Asks for the chains that have just changed."""

    pause = 0.03

    def step(self):
        self.request("GET", f"/v1/chains/{self.rng.choice(self.run.recent)}", timeout=1.5)


def cast(setup):
    """For a Recorder."""
    def clients(run, seed):
        share = setup["chains"] // 4
        everyone = [Programmer(run, f"{seed}/real", setup)] if setup["attached"] else []
        everyone += [Churner(run, f"{seed}/op{i}", setup, share) for i in range(3)]
        everyone += [Scheduler(run, f"{seed}/timed", setup, share), Mechanic(run, f"{seed}/mechanic", setup),
                     Locksmith(run, f"{seed}/locksmith", setup)]
        readers = [Reader(run, seed), Meter(run, seed), Auditor(run, seed)]
        for reader in readers:
            reader.pause *= 1 + setup["chains"] / 500
        return everyone + readers, {}, {}

    return clients
