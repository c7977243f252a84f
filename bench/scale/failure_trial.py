"""Stops some nodes' agents, and tells what became of each chain, by the ledger's stamps and the sinks' counts."""
from __future__ import annotations

import json
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from datetime import datetime

from deployment import Deployment
from rig import Json
from swarm import PAUSED


def spread_ms(seconds: Iterable[float]) -> Json | None:
    values = sorted(seconds)
    if not values:
        return None
    return {"n": len(values), **{name: round(1000 * values[min(len(values) - 1, int(share * len(values)))])
                                 for name, share in (("p50", 0.5), ("p99", 0.99), ("max", 1))}}


class FailureTrial:
    def __init__(self, site: Deployment, what: str):
        self.site = site
        nodes = set(site.pick(what))
        self.agents = [agent for agent, group in enumerate(site.groups) if group[0] in nodes]
        self.parts = nodes | {link["id"] for link in site.plant["links"] if {link["a"], link["b"]} & nodes}
        ledger = site.get("/v1/ledger")
        self.revision = ledger["revision"]
        self.running = {chain["id"]: chain for chain in ledger["chains"] if chain["state"] == "running"}
        self.hit = {name for name, chain in self.running.items() if self.touches(chain)}
        self.counts_before = self.counts()
        self.leader: int = site.summary()["leader"]
        site.swarm.take_lateness()
        self.prepared_at = self.struck_at = time.time()

    def strike(self) -> None:
        self.struck_at = time.time()
        self.site.swarm.order(self.agents, PAUSED)

    def outcome(self, after_s: float) -> Json:
        time.sleep(max(0, self.struck_at + after_s - time.time()))
        return {"rig_meanwhile": self.site.swarm.take_lateness(), **self.repairs(), **self.misses(),
                "verdicts_n_first_last_s": self.verdicts(), **self.site.summary()}

    def touches(self, status: Json) -> bool:
        return any(hop.get(key) in self.parts for grant in status["grants"] for hop in grant["hops"]
                   for key in ("link", "node", "from", "to"))

    def counts(self) -> dict[str, Json]:
        return {row["id"]: row for row in self.site.get("/v1/delivery")["chains"]}

    def since_strike_s(self, stamp: str) -> float:
        return datetime.fromisoformat(stamp).timestamp() - self.struck_at

    def statuses_since(self) -> Iterator[Json]:
        last = self.site.get("/v1/cluster")["revision"]
        connection = self.site.connect(self.site.live()[0])
        connection.request("GET", f"/v1/events?after={self.revision}", headers=self.site.headers)
        for status in map(json.loads, connection.getresponse()):
            if status.get("id") in self.running:
                yield status
            if status.get("revision", last) >= last:
                break
        connection.close()

    def repairs(self) -> Json:
        displaced: dict[str, float] = {}
        ended: dict[str, tuple[str, float]] = {}
        harmed: dict[str, set[str]] = defaultdict(set)
        for status in self.statuses_since():
            name, state, at = status["id"], status["state"], self.since_strike_s(status["changed"]["at"])
            if state == "running" and name not in displaced:  # healing may have moved it since the ledger was read
                (self.hit.add if self.touches(status) else self.hit.discard)(name)
            if name not in self.hit:
                harmed[state].add(name)
            elif state == "displaced":
                displaced.setdefault(name, at)
                ended.pop(name, None)
            elif name in displaced or state == "revoked":
                ended.setdefault(name, (state, at))
        return {"hit": len(self.hit), "displaced_ms": spread_ms(displaced.values()),
                **{f"{end}_ms": spread_ms(at for state, at in ended.values() if state == end)
                   for end in ("running", "revoked")},
                "over_2s": sum(at > 2 for _, at in ended.values()), "unresolved": len(self.hit) - len(ended),
                "healthy_displaced": len(harmed["displaced"]), "healthy_revoked": len(harmed["revoked"])}

    def misses(self) -> Json:
        """Light agents count every cycle as on time."""
        if not self.site.options.full:
            return {}
        before = self.counts_before
        missed = {name: row["cycles"] - row["on_time"] - before[name]["cycles"] + before[name]["on_time"]
                  for name, row in self.counts().items() if name in before and name in self.running}
        cycle_us = self.site.plant["cycle_us"]
        outages_s = (missed[name] * self.running[name]["spec"].get("period_us", cycle_us) / 1e6
                     for name in self.hit & missed.keys())
        return {"sink_outage_ms": spread_ms(outages_s),
                "healthy_missed_cycles": sum(missed[name] for name in missed.keys() - self.hit)}

    def verdicts(self) -> Json:
        times: dict[str, list[float]] = defaultdict(list)
        for index in self.site.controllers:
            lines = (self.site.folder / f"c{index}.log").read_text().splitlines()
            for verdict in (json.loads(line) for line in lines if '"verdict"' in line and line.endswith("}")):
                at, part = self.since_strike_s(verdict["time"]), verdict.get("node") or verdict.get("link")
                if at > self.prepared_at - self.struck_at:
                    is_due = part in self.parts or self.site.kinds.get(part) == "device"
                    times[("" if is_due else "false ") + verdict["condition"]].append(at)
        return {name: [len(at), round(min(at), 2), round(max(at), 2)] for name, at in times.items()}
