"""Plays a scenario, and records what a client sees meanwhile. It parses nothing large until the end."""
import http.client
import json
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from layout import API_PORT, Json, Layout, save, sleep_until


def brief(status: Json, switch_of: dict[str, str]) -> Json:
    """Of the switches on its path, it names those that a fault will stop."""
    spec = status["spec"]
    hops = [hop for grant in status["grants"] for hop in grant["hops"]]
    return {"id": status["id"], "state": status["state"], "revision": status["revision"],
            "attached": spec.get("attached", False), "period_us": spec["period_us"], "reason": status.get("reason"),
            "nodes": sorted({hop.get("node") or hop["from"] for hop in hops}
                            | {switch_of[link] for hop in hops for link in hop.get("links", []) if link in switch_of}),
            "message": status.get("message", "")[:300], "degraded": "degraded" in status}


class Client:
    def __init__(self, layout: Layout, until: float):
        self.layout = layout
        self.until = until
        self.streams: list[list[tuple[float, bytes]]] = []
        self.reads: list[tuple[float, float]] = []
        self.clusters: list[tuple[float, int, bytes]] = []
        self.deliveries: list[tuple[float, bytes]] = []

    def follow(self, controller: int, after: int) -> None:
        while time.time() < self.until:
            chunks: list[tuple[float, bytes]] = []
            self.streams.append(chunks)
            try:
                connection = self.layout.connect(controller, 3)
                connection.request("GET", f"/v1/events?after={after}", headers=self.layout.headers)
                reply = connection.getresponse()
                if reply.status == 410:
                    print(f"controller {controller} has forgotten revision {after}")
                    return
                while reply.status == 200 and time.time() < self.until and (chunk := reply.read1(1 << 20)):
                    chunks.append((time.time(), chunk))
            except (OSError, ValueError, http.client.HTTPException):
                pass
            for line in b"".join(chunk for _, chunk in chunks[-100:]).split(b"\n")[1:-1][-1:]:
                after = json.loads(line)["revision"]
            time.sleep(0.05)

    def read_through_log(self, controller: int) -> None:
        """A read waits for a proposal, so a time in which none is answered is a lapse."""
        connection = self.layout.connect(controller, 3)
        while (now := time.time()) < self.until:
            if self.layout.read(connection, "/v1/changeovers"):
                self.reads.append((round(now, 4), round(time.time(), 4)))
            sleep_until(now + 0.05)

    def ask_status(self, controller: int) -> None:
        connection = self.layout.connect(controller, 3)
        while (now := time.time()) < self.until:
            if answer := self.layout.read(connection, "/v1/cluster"):
                self.clusters.append((now, controller, answer))
            sleep_until(now + 1)

    def count(self, times: list[float]) -> None:
        for at in times:
            sleep_until(at)
            if answer := self.layout.read_any("/v1/delivery", 3):
                self.deliveries.append((at, answer))

    def events(self) -> list[tuple[float, Json]]:
        """Each revision, when it first came from any controller."""
        first: dict[int, tuple[float, Json]] = {}
        for chunks in self.streams:
            rest = b""
            for at, chunk in chunks:
                *lines, rest = (rest + chunk).split(b"\n")
                for event in map(json.loads, lines):
                    if "id" in event and at < first.get(event["revision"], (float("inf"),))[0]:
                        first[event["revision"]] = (round(at, 4), brief(event, self.layout.switch_of))
        return [first[revision] for revision in sorted(first)]

    def statuses(self) -> list[Json]:
        rows = []
        for at, controller, answer in self.clusters:
            status = json.loads(answer)
            rows.append({key: status.get(key) for key in ("leader", "term", "ready", "chains", "counters", "revision")}
                        | {"at": at, "controller": controller, "attention": status["attention"][:8],
                           "agents": Counter(agent["health"] for agent in status["agents"])})
        return rows

    def counts(self, attached: set[str]) -> list[Json]:
        """Cycles and misses since the last count, for real and for simulated frames."""
        rows = []
        known: dict[str, Counter[str]] = {}
        for at, answer in self.deliveries:
            sums: dict[str, Counter[str]] = {"real": Counter(), "simulated": Counter()}
            for row in json.loads(answer)["chains"]:
                now = Counter(row["missed"] | {"cycles": row["cycles"]})
                sums["real" if row["id"] in attached else "simulated"] += now - known.get(row["id"], Counter())
                known[row["id"]] = now
            rows.append({"at": at, "real": sums["real"], "simulated": sums["simulated"]})
        return rows


def check_ledgers(layout: Layout, path: Path) -> Json:
    """Verifies one controller's ledger, and compares every status that two of them have at the same revision."""
    with ThreadPoolExecutor() as pool:
        answers = list(pool.map(lambda index: layout.read(layout.connect(index, 20), "/v1/ledger"),
                                range(len(layout.controllers))))
    ledgers = [json.loads(answer) for answer in answers if answer]
    if not ledgers:
        return {"verify": "no controller gave its ledger"}
    path.write_text(json.dumps(ledgers[0]))
    verified = subprocess.run([layout.binary, "verify", layout.folder / "plant.json", path], capture_output=True)
    known: dict[tuple[str, int], Json] = {}
    differing = [status["id"] for ledger in ledgers for status in ledger["chains"]
                 if known.setdefault((status["id"], status["revision"]), status) != status]
    return {"revisions": [ledger["revision"] for ledger in ledgers], "statuses that differ": differing[:10],
            "verify": (verified.returncode, (verified.stdout + verified.stderr)[-600:].decode())}


def replay(layout: Layout, phase: str, start: float, until: float) -> str:
    sleep_until(start if phase == "load" else 0)  # it loads at once, and waits for `--start` with the rest
    try:
        done = subprocess.run(
            [layout.binary, "replay", layout.folder / f"{phase}.jsonl", "--start", str(int(start)), "-o", "json",
             "--credentials", layout.credentials("client"), *["--no-events"] * (phase == "changes"), "--endpoints",
             ",".join(f"https://{host}:{API_PORT}" for host in layout.controllers)],
            capture_output=True, text=True, timeout=until - time.time() + 15)
        return done.stdout + done.stderr[-2000:]
    except subprocess.TimeoutExpired:
        return "replay had not ended"


def record(layout: Layout, phase: str, start: float, until: float, results: Path, work: Path) -> None:
    first = {"revision": 0, "chains": []} if phase == "start" else json.loads(layout.read_any("/v1/ledger", 30) or "")
    client = Client(layout, until)
    edges = [start + fault["at"] + offset for fault in layout.faults for offset in (-2, fault["for"] + 10)]
    times = sorted([start + 2, until - 2] + edges) if phase == "changes" else list(range(int(start), int(until), 5))
    jobs: list[Callable[[], None]] = [partial(client.count, times)]
    for controller in range(len(layout.controllers)):
        jobs += [partial(client.read_through_log, controller), partial(client.ask_status, controller)]
        jobs += [partial(client.follow, controller, first["revision"])] * (phase != "start")
    threads = [threading.Timer(start - 0.5 - time.time(), job) for job in jobs]
    for thread in threads:
        thread.start()
    played = "" if phase == "start" else replay(layout, phase, start, until)
    for thread in threads:
        thread.join()
    ledgers = check_ledgers(layout, work / "ledger.json") if phase == "changes" else None
    events, chains = client.events(), [brief(status, layout.switch_of) for status in first["chains"]]
    attached = {status["id"] for status in chains + [status for _, status in events] if status["attached"]}
    save(results / f"{phase}.client.gz", {
        "start": start, "until": until, "first": chains, "events": events, "reads": client.reads, "replay": played,
        "statuses": client.statuses(), "counts": client.counts(attached), "ledgers": ledgers})
