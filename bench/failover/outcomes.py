"""Records one controller's event stream, quickly enough for a site in a burst, and says what became of the chains."""
from __future__ import annotations

import gc
import json
import multiprocessing
import pickle
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from trial import Failure, Json, harness, parts_of


class Status(NamedTuple):
    at: float  # when it was read
    state: str
    spec: int  # a hash
    paths: list[set[str]]  # of the grants and fallbacks that have started


@dataclass
class Outcome:
    """Of one failure, in seconds. A chain that its client changed meanwhile is left out."""

    repaired: list[float] = field(default_factory=list)
    revoked: list[float] = field(default_factory=list)
    unresolved: int = 0
    others_displaced: int = 0
    others_revoked: int = 0


class History:
    """A process of its own only stamps and saves what comes. Nothing is parsed until the end."""

    def __init__(self, cluster: harness.Cluster, controller: int):
        gc.disable()  # it would walk over all the statuses again and again
        self.start = cluster.get("/v1/ledger")
        self.links = {link["id"]: link for link in json.loads(cluster.plant_file.read_text())["links"]}
        self.file = cluster.folder / "events"
        self.timelines: dict[str, list[Status]] = defaultdict(list)
        self.stopped = multiprocessing.Event()
        self.process = multiprocessing.Process(target=self.record, args=(cluster, controller), daemon=True)
        self.process.start()

    def record(self, cluster: harness.Cluster, controller: int) -> None:
        """The stream ends when its controller has no quorum, and then goes on from the last whole line."""
        last = json.dumps({"revision": self.start["revision"]}).encode()
        with self.file.open("wb") as file:
            while not self.stopped.wait(0.02):
                connection = cluster.connect(controller)
                connection.request("GET", f"/v1/events?after={json.loads(last)['revision']}",
                                   headers={"Authorization": f"Bearer {cluster.token}"})
                response, rest = connection.getresponse(), b""
                while response.status == 200 and not self.stopped.is_set() and (chunk := response.read1(1 << 22)):
                    lines, _, rest = (rest + chunk).rpartition(b"\n")
                    if lines:
                        pickle.dump((time.monotonic(), lines), file)
                        last = lines.rpartition(b"\n")[2]

    def statuses(self) -> Iterator[tuple[float, Json]]:
        yield from ((0, status) for status in self.start["chains"])
        with self.file.open("rb") as file:
            while file.peek(1):
                at, lines = pickle.load(file)
                yield from ((at, status) for status in map(json.loads, lines.splitlines()) if "id" in status)

    def finish(self) -> None:
        self.stopped.set()
        self.process.join()
        assert self.process.exitcode == 0, "the event stream was not recorded to its end"
        for at, status in self.statuses():
            paths = [parts_of(grant, self.links) for grant in status["grants"] + status.get("fallbacks", [])
                     if grant["phase"] == "active"]
            self.timelines[status["id"]].append(Status(at, status["state"], hash(str(status["spec"])), paths))

    def outcome_of(self, failure: Failure) -> Outcome:
        """A chain counts from when it last became running on a path that works, or revoked."""
        failed, outcome = {*failure.nodes, *failure.links}, Outcome()

        def is_resolved(status: Status) -> bool:
            works = any(map(failed.isdisjoint, status.paths))
            return status.state == "revoked" or (status.state == "running" and works)

        for timeline in self.timelines.values():
            before = next((status for status in reversed(timeline) if status.at < failure.at), None)
            during = [status for status in timeline if failure.at <= status.at <= failure.until]
            states = {status.state for status in during}
            if (not before or before.state != "running" or "retired" in states
                    or any(status.spec != before.spec for status in during)):
                continue
            if is_resolved(before):
                outcome.others_displaced += "displaced" in states
                outcome.others_revoked += "revoked" in states
                continue
            since = None
            for status in during:
                since = (since or status.at) if is_resolved(status) else None
            if since is None:
                outcome.unresolved += 1
            else:
                (outcome.revoked if "revoked" in states else outcome.repaired).append(since - failure.at)
        return outcome
