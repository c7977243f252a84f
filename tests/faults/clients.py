"""Clients that send requests and write down each attempt. They judge nothing."""
import itertools
import json
import random
import secrets
import subprocess
import tempfile
import time
from datetime import datetime, timedelta, timezone
from pathlib import Path

import arena
from checker.record import now

DEFINITE = {200, 202, 400, 404, 409, 412}
PATIENCE_S = 60
HOT_IDS = 3
POOL_IDS = 24


class Client:
    _serials = itertools.count(1)

    def __init__(self, run, seed):
        self.run = run
        self.rng = random.Random(seed)
        self.endpoints = run.access.endpoints()

    def spec(self, name, shape):
        """No two specs are alike, so each change in the ledger names the request that made it."""
        laps, offset = divmod(next(self._serials), 10000)
        return {"id": self.run.prefix + name, **shape, "deadline_us": shape.get("deadline_us", 30000) + offset,
                "bytes": shape["bytes"] + laps}

    def request(self, method, path, body=None, *, if_match=None, attempts=1, keyed=False, to=None, timeout=None):
        op = next(self._serials)
        key = f"{self.run.prefix}{op}" if keyed else None
        if keyed:
            path += f"{'&' if '?' in path else '?'}message={key}"
        headers = {name: str(value) for name, value in [("Idempotency-Key", key), ("If-Match", if_match)]
                   if value is not None}

        def attempt():
            index = self.rng.randrange(len(self.endpoints)) if to is None else to
            # The shortest wait gives up on a request that is still under way, so that its retry races with it.
            wait = timeout or self.rng.choice([0.002, 0.3, 0.3, 0.3, 0.3, 1, 1, 3] if keyed else [0.3, 0.3, 1, 3])
            start = now()
            reply = self.endpoints[index].call(method, path, body, headers, wait)
            self.run.record.add("call", op=op, to=index, method=method, path=path, key=key, if_match=if_match,
                                body=body, start=start, end=now(), code=reply.code, reply=reply.body)
            return reply

        deadline = now() + PATIENCE_S
        for _ in range(attempts):
            reply = attempt()
            if reply.code in DEFINITE or now() > deadline:
                break
            time.sleep(0.02)
        if keyed and self.rng.random() < 0.1:
            attempt()
        return reply

    def insist(self, method, path, body=None, to=None):
        return self.request(method, path, body, attempts=10000, keyed=method != "GET", to=to, timeout=10)

    def path(self, name):
        return f"/v1/chains/{self.run.prefix}{name}"

    def close(self):
        for endpoint in self.endpoints:
            endpoint.close()


class Racer(Client):
    """Fights the others for the backbone and for a few ids."""

    pause = 0.02

    def step(self):
        steps = {self.put: 30, self.retire: 14, self.compare_and_set: 12, self.get: 25, self.get_unknown: 3,
                 self.read_all: 2, self.changeover: 8, self.dry_run: 2}
        self.rng.choices(list(steps), list(steps.values()))[0]()

    def name(self):
        if self.rng.random() < 0.4:
            return f"hot-{self.rng.randrange(HOT_IDS)}"
        return f"pool-{self.rng.randrange(POOL_IDS)}"

    def change(self, method, path, body=None, if_match=None):
        keyed = self.rng.random() < 0.85
        self.request(method, path, body, if_match=if_match, keyed=keyed, attempts=6 if keyed else 1)

    def put(self, name=None, query=None, if_match=None):
        name = name or self.name()
        query = query or self.rng.choices(["", "?wait=running", "?interrupt=true"], [8, 1, 1])[0]
        self.change("PUT", self.path(name) + query, self.spec(name, arena.racer(self.rng)), if_match)

    def dry_run(self):
        self.put(query="?dry_run=true")

    def retire(self, name=None, if_match=None):
        self.change("DELETE", self.path(name or self.name()), if_match=if_match)

    def compare_and_set(self):
        name = f"hot-{self.rng.randrange(HOT_IDS)}"
        seen = self.request("GET", self.path(name))
        if seen.code == 200:
            self.rng.choice([self.put, self.put, self.retire])(name, if_match=seen.body["revision"])

    def get(self):
        self.request("GET", self.path(self.name()))

    def get_unknown(self):
        self.request("GET", self.path("never"))

    def read_all(self):
        self.request("GET", self.rng.choice(["/v1/ledger", "/v1/chains"]))

    def changeover(self):
        names = dict.fromkeys(self.name() for _ in range(self.rng.randint(2, 5)))
        changes = [{"op": "put", "chain": self.spec(name, arena.racer(self.rng))} if self.rng.random() < 0.5
                   else {"op": "retire", "id": self.run.prefix + name} for name in names]
        self.change("POST", "/v1/changeovers", {"changes": changes, "atomic": self.rng.random() < 0.7})


class Mover(Client):
    """Moves chains back and forth between healthy nodes, and one between periods, phases and devices too.
    That must cost them no cycle."""

    pause = 0.1
    NAMES = ["moved-0", "moved-1"]

    def step(self):
        name = self.rng.choice(self.NAMES)
        shape = arena.local_chain(on=[self.rng.choice(arena.SAFE)], startup_us=self.rng.choice([0, 0, 50000]))
        if name == self.NAMES[1]:
            shape.update(self.rng.choice([{}, {"period_us": 5000}, {"period_us": 20000}, {"sink": "plc-0"},
                                          {"source": "plc-1"}, {"release_us": 125 * self.rng.randrange(80)},
                                          {"stages": []}, {"rate_hz": 60}, {"rate_hz": 29.97},
                                          arena.local_chain(on=arena.SAFE) | {"standby": True}]))
        self.request("PUT", self.path(name), self.spec(name, shape), keyed=True, attempts=3)


class Keeper(Client):
    """Keeps chains on the nodes that fail. A pinned one has nowhere else to go, so it gets revoked."""

    pause = 0.1
    SHAPES = {**{f"roaming-{i}": arena.local_chain(needs=["spare"]) for i in range(6)},
              "twinned": {**arena.local_chain(needs=["spare"]), "standby": True},
              **{f"pinned-{node}": arena.local_chain(on=[node]) for node in arena.SPARES}}

    def step(self):
        name = self.rng.choice(list(self.SHAPES))
        seen = self.request("GET", self.path(name))
        if seen.code == 404 or seen.code == 200 and (seen.body["state"] == "revoked" or self.rng.random() < 0.03):
            self.request("PUT", self.path(name), self.spec(name, self.SHAPES[name]), keyed=True, attempts=3)


class Foreman(Client):
    """Sets changes a few seconds ahead for chains on the nodes that fail, and cancels some. Half ask to come back."""

    pause = 0.3
    at = None

    def shape(self):
        places = self.rng.choice([{"needs": ["spare"]}, {"on": [self.rng.choice(arena.SPARES)]}])
        return {**arena.local_chain(**places), "readmit": self.rng.random() < 0.5}

    def step(self):
        names, draw = [f"shift-{n}" for n in self.rng.sample(range(12), self.rng.randint(1, 3))], self.rng.random()
        if draw < 0.1 and self.at:
            self.request("DELETE", f"/v1/changeovers/{self.at}", keyed=True, attempts=3)
        elif draw < 0.3:
            self.request("PUT", self.path(names[0]), self.spec(names[0], self.shape()), keyed=True, attempts=3)
        else:
            at = datetime.now(timezone.utc) + timedelta(seconds=self.rng.uniform(1, 6))
            self.at = at.isoformat(timespec="milliseconds").replace("+00:00", "Z")
            changes = [{"op": "put", "chain": self.spec(name, self.shape())} if self.rng.random() < 0.8
                       else {"op": "retire", "id": self.run.prefix + name} for name in names]
            self.request("POST", "/v1/changeovers", {"at": self.at, "changes": changes}, keyed=True, attempts=3)


class Meddler(Client):
    """Cancels or commits the others' changes, in whatever state it finds them."""

    pause = 0.1

    def step(self):
        seen = self.request("GET", "/v1/changes?limit=0")
        if seen.code == 200 and seen.body["changes"]:
            change = self.rng.choice(seen.body["changes"])
            if self.rng.random() < (0.03 if "at" in change else 0.5):  # a timed one is seen much more often
                method, verb = self.rng.choice([("DELETE", ""), ("DELETE", ""), ("POST", "/commit")])
                self.request(method, f"/v1/changes/{change['id']}{verb}", keyed=True, attempts=3)


class Warden(Client):
    """Keeps the plant full of protected chains, and now and then edits, moves or retires one."""

    pause = 0.04

    def __init__(self, run, seed, draw, ids, churn):
        super().__init__(run, seed)
        self.draw, self.ids, self.churn = draw, ids, churn
        self.shapes = {}

    def step(self):
        name = f"ward-{self.rng.randrange(self.ids)}"
        seen = self.request("GET", self.path(name))
        if seen.code == 404 or seen.code == 200 and seen.body["state"] in ("revoked", "retired"):
            self.move(name)
        elif seen.code == 200 and self.rng.random() < self.churn:
            self.rng.choice([self.edit, self.edit, self.move, self.retire])(name)

    def put(self, name, shape):
        if self.request("PUT", self.path(name), self.spec(name, shape), keyed=True, attempts=3).code == 200:
            self.shapes[name] = shape

    def move(self, name):
        self.put(name, self.draw(self.rng))

    def edit(self, name):
        if name in self.shapes:
            self.put(name, {**self.shapes[name], "priority": self.rng.randrange(10)})

    def retire(self, name):
        self.request("DELETE", self.path(name), keyed=True, attempts=3)


class Pusher(Client):
    """Asks for nearly all of one safe node, which its steady chains must leave without a lost cycle."""

    pause = 0.5
    NAMES = ["pusher-0", "pusher-1"]

    def step(self):
        shape = arena.local_chain(on=[self.rng.choice(arena.SAFE)], wcet_us=8000)
        for name in self.NAMES:
            self.insist("PUT", self.path(name) + "?make_room=true", self.spec(name, shape))
        for name in self.NAMES:
            self.insist("DELETE", self.path(name))
        if self.rng.random() < 0.2:
            self.request("POST", "/v1/rebalance", timeout=10)


class Meter(Client):
    """Reads the sinks' counts all the time, so that the record shows what each fault cost."""

    pause = 0.15

    def step(self):
        self.request("GET", "/v1/delivery", timeout=max(1, 5 * self.pause))


class Auditor(Client):
    """Reads plant time and the newest changes, and now and then has `verify` check the proofs of a whole ledger."""

    pause = 0.5

    def step(self):
        self.request("GET", "/v1/cluster", timeout=1)
        self.request("GET", "/v1/changes?limit=20", timeout=1)
        if self.rng.random() < 0.15:
            self.audit()

    def audit(self):
        """A plant's version is in its ETag, so two equal ones show that it did not change in between."""
        plant, ledger, again = (self.request("GET", path, timeout=10)
                                for path in ("/v1/plant", "/v1/ledger", "/v1/plant"))
        if not (plant.code == ledger.code == again.code == 200 and plant.headers["ETag"] == again.headers["ETag"]):
            return
        with tempfile.TemporaryDirectory() as folder:
            files = [Path(folder, name) for name in ("plant.json", "ledger.json")]
            for file, reply in zip(files, (plant, ledger)):
                file.write_text(json.dumps(reply.body))
            verify = subprocess.run([self.run.program, "verify", *files], capture_output=True, text=True)
        self.run.record.add("audit", revision=ledger.body["revision"],
                            faults=(verify.stdout + verify.stderr)[:1000] if verify.returncode else None)


class Maintainer(Client):
    """Drains healthy nodes and gives them back, and changes the capacity that the racers are fighting for."""

    pause = 0.4

    def step(self):
        self.rng.choice([self.drain, self.change_plant, self.change_plant])()

    def drain(self):
        nodes = [self.rng.choice([*arena.SAFE, "busy"])]
        action = self.rng.choice(["drain", "drain", "cordon"])
        self.insist("POST", "/v1/maintenance", {"action": action, "nodes": nodes})
        time.sleep(self.rng.uniform(0, 0.5))
        self.insist("POST", "/v1/maintenance", {"action": "uncordon", "nodes": nodes})

    def change_plant(self):
        self.insist("PUT", "/v1/plant", arena.plant(self.rng.choice([100, 100, 104]), self.rng.choice([1, 1, 2])))


class Ballast(Client):
    """Fills the log by megabytes a second, so that it is compacted, and controllers that were away need a snapshot.

    A refusal takes no revision, and is logged only as the answer to its key. These are not recorded: one that changed
    anything would show as a change that nobody asked for.
    """

    pause = 0.04
    REFUSED = json.dumps({"changes": [{"op": "retire", "id": f"never-{i:0120}"} for i in range(2000)]}).encode()

    @classmethod
    def call(cls):
        """Its method, path, body and headers."""
        return "POST", "/v1/changeovers", cls.REFUSED, {"Idempotency-Key": secrets.token_hex(8)}

    def step(self):
        self.rng.choice(self.endpoints).call(*self.call(), timeout=0.3)


class Prober(Client):
    """Asks one controller all the time, so that the record shows when it worked."""

    pause = 0.05

    def __init__(self, run, seed, index):
        super().__init__(run, seed)
        self.index = index

    def step(self):
        self.request("GET", self.path("hot-0"), to=self.index, timeout=0.5)
