"""Puts a cluster with the plant of arena.py or ring.py under load, and records its answers. Others cause the faults.

    HOLLOWMERE_TOKEN=... python3 recorder.py --seconds 60 --out record.jsonl URL URL URL
    python3 check.py record.jsonl

SIGTERM ends the load early. Every fault must be healed by the end.
The run retires its chains, so another can follow on the same cluster.
"""
import argparse
import itertools
import os
import secrets
import signal
import threading
import time
from collections import Counter, deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import arena
import ring
from checker.record import Record, now
from checker.rules.room import PROBE, waits_for_room
from checker.specs import is_doomed
from clients import (PATIENCE_S, Auditor, Ballast, Client, Foreman, Keeper, Maintainer, Meddler, Meter, Mover, Prober,
                     Pusher, Racer, Warden)
from endpoint import Access, wait_for
from local_cluster import BINARY

ROOM_TAKEN_S = 7
STEADY = {f"steady-{node}": arena.local_chain(on=[node]) for node in arena.SAFE}
STEADY.update(dict.fromkeys(["lodger-0", "lodger-1"], arena.local_chain(on=arena.SAFE, wcet_us=3500)))
STEADY["filmed"] = {**arena.local_chain(on=arena.SAFE), "rate_hz": 30}
STEADY["drained"] = arena.local_chain(on=arena.SAFE)
# One of its two grants is always on a node that never fails.
STEADY["guarded"] = {**arena.local_chain(on=[arena.SAFE[0], arena.SPARES[0]]), "standby": True}


class Recorder:
    """Records from the start of a `with` block to its end.

    `cast` gives the clients, the chains that no fault may disturb, and others that are there from the start.
    """

    def __init__(self, access, record, seed=0, racers=8, ballast=False, timed_changes=False, cast=None, prefix=None,
                 traffic=1, program=BINARY):
        self.access = access
        self.record = record
        self.prefix = secrets.token_hex(2) + "-" if prefix is None else prefix
        self.program = program
        self.recent = deque(["never"], 20)  # the chains that changed last
        self._cast, self._traffic = cast, traffic
        self._admin = Client(self, seed)
        self._seed, self._racers, self._ballast = seed, racers, ballast
        self._timed_changes = timed_changes
        self._clients_stop = threading.Event()
        self._watchers_stop = threading.Event()
        self._streams = itertools.count()

    def __enter__(self):
        ledger = self._admin.insist("GET", "/v1/ledger")
        if ledger.code != 200:
            raise RuntimeError(f"the cluster does not answer: {ledger}")
        self._first_revision = ledger.body["revision"]
        self._seen = [self._first_revision] * len(self.access.urls)
        plant = self._admin.insist("GET", "/v1/plant").body
        if self._cast:
            clients, steady, others = self._cast(self, self._seed)
        else:
            clients, steady, others = self._on_the_ring() if plant["name"] == "ring" else self._in_the_arena()
            clients += [Meter(self, self._seed), Auditor(self, self._seed)]
        clients += [Prober(self, self._seed, index) for index in range(len(self.access.urls))]
        clients += [Ballast(self, self._seed)] * self._ballast
        clients += [Foreman(self, self._seed), Meddler(self, self._seed)] * self._timed_changes
        self._threads = ThreadPoolExecutor(len(clients) + len(self.access.urls))
        self.record.add("begin", plant=plant, controllers=len(self.access.urls), ledger=ledger.body,
                        traffic=self._traffic,
                        steady=[self.prefix + name for name in steady])
        self._watchers = [self._threads.submit(self._follow, index) for index in range(len(self.access.urls))]
        for name, shape in {**steady, **others}.items():
            reply = self._admin.insist("PUT", self._admin.path(name) + "?wait=running", self._admin.spec(name, shape))
            if reply.code != 200:
                self.record.add("trouble", message=f"{name} was not admitted to an empty plant: {reply.body}")
        self._work = [self._threads.submit(self._drive, client) for client in clients]
        return self

    def _in_the_arena(self):
        seed = self._seed
        clients = [Mover(self, f"{seed}/mover"), Keeper(self, f"{seed}/keeper"), Maintainer(self, seed),
                   Warden(self, f"{seed}/warden", arena.ward, ids=20, churn=0.3), Pusher(self, f"{seed}/pusher"),
                   *(Racer(self, f"{seed}/racer/{i}") for i in range(self._racers))]
        return clients, {**STEADY, **dict.fromkeys(Mover.NAMES, arena.local_chain(on=arena.SAFE))}, Keeper.SHAPES

    def _on_the_ring(self):
        wardens = [Warden(self, f"{self._seed}/warden/{i}", ring.chain, ids=70, churn=0.02) for i in range(2)]
        return wardens, {}, {}

    def __exit__(self, failure, *_):
        self._clients_stop.set()
        try:
            for work in self._work:
                work.result()
            if not failure:
                self._finish()
        finally:
            self._watchers_stop.set()
            self._threads.shutdown()
            self._admin.close()
        for watcher in self._watchers:
            watcher.result()

    def _drive(self, client):
        while not self._clients_stop.wait(client.rng.uniform(0, 2 * client.pause)):
            client.step()
        client.close()

    def _watch(self, index, after):
        """Yields each revision that one connection brings, or None if the controller has forgotten them."""
        stream = next(self._streams)
        endpoint = self.access.endpoint(index)
        code, lines = endpoint.open_stream(f"/v1/events?after={after}", timeout=2)
        if code:
            self.record.add("watch", stream=stream, to=index, after=after, code=code)
        try:
            if code == 410:
                yield None
            for line in lines:
                self.record.add("event", stream=stream, at=now(), line=line)
                after = line.get("revision", after)
                self.recent.extend([line["id"]] if "id" in line else [])
                yield after
        finally:
            endpoint.close()

    def _follow(self, index):
        while not self._watchers_stop.wait(0.05):
            for revision in self._watch(index, self._seen[index]):
                self._seen[index] = max(self._seen) if revision is None else revision
                if self._watchers_stop.is_set():
                    return

    def _ledger_at_rest(self):
        ledger = self._admin.insist("GET", "/v1/ledger")
        at_rest = ledger.code == 200 and all(map(_at_rest, ledger.body["chains"]))
        return ledger.body if at_rest else None

    def _await_rest(self):
        ledger = wait_for(self._ledger_at_rest, PATIENCE_S, pause=0.5)
        if not ledger:
            self.record.add("trouble", message=f"chains were still changing {PATIENCE_S} s after the last request")
        return ledger

    def _measure_delivery(self, running):
        """Gives every chain the time to show that it delivers."""
        def on_time():
            reply = self._admin.insist("GET", "/v1/delivery")
            return Counter({chain["id"]: chain["on_time"] for chain in reply.body.get("chains", [])})

        time.sleep(1)
        first = on_time()
        time.sleep(1)
        wait_for(lambda: (on_time() - first).keys() >= set(running), PATIENCE_S, pause=1)

    def _probe_room(self):
        """Asks whether there is room for the chains that still wait for it, once they have had the time to take it."""
        def waiting():
            return list(filter(waits_for_room, self._admin.insist("GET", "/v1/ledger").body["chains"]))

        wait_for(lambda: not waiting(), ROOM_TAKEN_S, pause=1)
        for status in waiting()[:100]:
            name = status["id"] + PROBE
            self._admin.insist("PUT", f"/v1/chains/{name}?dry_run=true", status["spec"] | {"id": name})

    def _finish(self):
        self.record.add("end", at=now())
        if not (ledger := self._await_rest()):
            return
        self._measure_delivery([status["id"] for status in ledger["chains"]
                                if status["state"] == "running" and self._traffic == 1])
        with closing(Auditor(self, self._seed)) as auditor:
            auditor.audit()
        self._probe_room()
        names = [status["id"] for status in ledger["chains"] if status["id"].startswith(self.prefix)]
        reply = self._admin.insist("POST", "/v1/changeovers", {
            "atomic": False, "changes": [{"op": "retire", "id": name} for name in names]})
        if reply.code != 200 or any(result.get("state") != "retired" for result in reply.body["results"]):
            return self.record.add("trouble", message=f"the chains could not be retired at the end: {reply}")
        if not (ledger := self._await_rest()):
            return
        for index in range(len(self.access.urls)):
            if any(self._admin.insist("GET", path, to=index).code != 200
                   for path in ("/v1/ledger", "/v1/history?limit=100000", "/v1/changes?limit=100000")):
                self.record.add("trouble", message=f"controller {index} does not answer at the end")
            # What a controller tells of the past, after all its restarts, must be what was told at the time.
            any(revision is None or revision >= ledger["revision"]
                for revision in self._watch(index, self._first_revision))
        if not wait_for(lambda: min(self._seen) >= ledger["revision"], PATIENCE_S):
            self.record.add("trouble", message=f"streams stopped at {self._seen}, before {ledger['revision']}")


def _at_rest(status):
    if "next" in status:
        return False
    if is_doomed(status["spec"]):
        return all("spec" not in grant for grant in status["grants"])
    if status["state"] == "running":
        copies = 1 + status["spec"].get("standby", False) + (status["spec"].get("protection") == "full")
        return (len({grant["id"] for grant in status["grants"]}) <= copies
                and all(grant["phase"] == "active" for grant in status["grants"] + status.get("fallbacks", [])))
    return status["state"] in ("revoked", "retired") and not status["grants"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("urls", nargs="+", metavar="URL", help="every controller, in the order of their indexes")
    parser.add_argument("--out", required=True)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--racers", type=int, default=8)
    parser.add_argument("--ballast", action="store_true", help="fill the log, so that snapshots are taken and sent")
    parser.add_argument("--ca", help="the certificate that signs the controllers', for https")
    options = parser.parse_args()
    access = Access(options.urls, os.environ["HOLLOWMERE_TOKEN"], options.ca)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    with Record(options.out) as record, Recorder(access, record, options.seed, options.racers, options.ballast):
        signal.sigtimedwait([signal.SIGTERM], options.seconds)


if __name__ == "__main__":
    main()
