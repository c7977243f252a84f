"""Writes records by hand, for the tests of the checker."""
import copy
import unittest

import arena
import check
from checker.history import History


def spec(name, serial):
    return {"id": name, "source": "cam-0", "sink": "plc-0", "deadline_us": 30000 + serial, "bytes": 1000, "stages": []}


def grant(slot):
    return {"release_us": 0, "hops": [{"link": "cam-0.west", "from": "cam-0", "runs": [[slot, 1, 1042]]},
                                      {"link": "backbone", "from": "west", "runs": [[slot + 2, 1, 1042]]},
                                      {"link": "plc-0.east", "from": "east", "runs": [[slot + 4, 1, 1042]]}]}


class Script:
    """Writes a history one step after another, a second apart."""

    def __init__(self):
        self.entries = [{"kind": "begin", "plant": arena.plant(), "controllers": 3, "steady": [],
                         "ledger": {"revision": 0, "chains": []}},
                        *({"kind": "watch", "stream": i, "to": i, "after": 0, "code": 200} for i in range(2))]
        self.time, self.revision, self.latest = 0, 0, {}

    def tell(self, chain, state, slots, **more):
        self.time += 1
        self.revision += 1
        status = {"id": chain["id"], "state": state, "revision": self.revision, "spec": chain,
                  "grants": [grant(slot) for slot in slots], **more}
        self.latest[chain["id"]] = status
        self.entries += [{"kind": "event", "stream": i, "at": self.time, "line": copy.deepcopy(status)}
                         for i in range(2)]
        return status

    def call(self, method, path, code, reply, body=None, since=None, **more):
        self.time += 1
        if code and code >= 400:
            reply = {"reason": "some_reason", "message": "Why.", **reply}
        self.entries.append({"kind": "call", "op": len(self.entries), "to": 0, "method": method, "path": path,
                             "key": None, "if_match": None, "body": body, "start": since or self.time - 0.5,
                             "end": self.time, "code": code, "reply": copy.deepcopy(reply), **more})
        return self.entries[-1]

    def put(self, chain, slot, code=200, **more):
        since = self.time + 0.5
        status = self.tell(chain, "admitted", [slot])
        return self.call("PUT", f"/v1/chains/{chain['id']}", code, status if code == 200 else {}, chain, since, **more)

    def retire(self, chain, code=200):
        since = self.time + 0.5
        status = self.tell(chain, "retired", [])
        return self.call("DELETE", f"/v1/chains/{chain['id']}", code, status if code == 200 else {}, since=since)

    def changeover(self, chains, code, since):
        body = {"atomic": True, "changes": [{"op": "put", "chain": chain} for chain in chains]}
        reply = {"results": [self.latest[chain["id"]] for chain in chains]} if code == 200 else {}
        return self.call("POST", "/v1/changeovers", code, reply, body, since)

    def get(self, status, **more):
        return self.call("GET", f"/v1/chains/{status['id']}", 200, status, **more)

    def read_change(self, change_id, state, **more):
        self.call("GET", "/v1/changes", 200, {"changes": [{"id": change_id, "state": state, **more}]})

    def ledger(self):
        return copy.deepcopy({"revision": self.revision, "chains": list(self.latest.values())})

    def delivery(self, cycles, jitter, lost):
        counts = {"cycles": cycles, "on_time": cycles - jitter - lost, "missed": {"jitter": jitter, "lost": lost}}
        self.call("GET", "/v1/delivery", 200, {"chains": [{"id": "a", **counts}]})

    def fault(self, how, seconds, controllers=(), nodes=(), **more):
        self.entries.append({"kind": "fault", "how": how, "controllers": controllers, "nodes": list(nodes), "links": [],
                             "start": self.time + 0.1, "end": self.time + seconds, **more})

    def stall(self, seconds, node, of="agent", ago=0):
        self.entries.append({"kind": "stall", "of": of, "nodes": [node], "seconds": seconds, "at": self.time - ago})

    def events(self, revision):
        return [entry for entry in self.entries if entry["kind"] == "event" and entry["line"]["revision"] == revision]


class ScriptedTest(unittest.TestCase):
    def setUp(self):
        self.script = Script()

    def assert_breaks(self, *promises):
        found = check.violations(History(self.script.entries), timed=True)
        self.assertEqual({violation.promise for violation in found}, set(promises), found)

    def broken_rules(self):
        found = check.findings(History(self.script.entries), timed=True)
        return {rule for rule, some in found.items() if not all(violation.stalled for violation in some)}
