"""Clients that put chains over plain HTTP, either at a set pace or each as soon as its last was answered."""
from __future__ import annotations

import asyncio
import gc
import itertools
import json
import multiprocessing
import time
import urllib.parse
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

GAVE_UP = 0
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Answer(NamedTuple):
    asked_s: float  # since the start
    waited_ms: float
    status: int


@dataclass
class Load:
    urls: list[str]
    token: str
    chains: list[dict[str, Any]]  # each put gives one of them another size, so that it is planned
    seconds: float
    per_second: float = 0  # otherwise there are so many `clients`
    clients: int = 0
    query: str = ""
    patience_s: float = 2
    passing: bool = False  # each put is of a new chain, which is retired as soon as it is admitted
    balanced: bool = False  # asks only the controllers that say they are ready, as a load balancer would
    processes: int = 1

    def run(self) -> list[Answer]:
        with multiprocessing.Pool(self.processes) as pool:
            return sorted(itertools.chain(*pool.map(self.run_share, range(self.processes))))

    def run_share(self, share: int) -> list[Answer]:
        gc.disable()  # its pauses would count as the cluster's waits
        return asyncio.run(Share(self, self.chains[share::self.processes], list(self.urls)).run())


@dataclass
class Share:
    load: Load
    chains: list[dict[str, Any]]
    ready: list[str]
    answers: list[Answer] = field(default_factory=list)
    idle: dict[str, list[Connection]] = field(default_factory=dict)
    began: float = field(default_factory=time.monotonic)
    turns: Iterator[int] = field(default_factory=itertools.count)

    async def exchange(self, url: str, line: str, body: str, patience_s: float) -> int:
        idle, address = self.idle.setdefault(url, []), urllib.parse.urlsplit(url)
        writer = None
        try:
            async with asyncio.timeout(patience_s):
                reader, writer = idle.pop() if idle else await asyncio.open_connection(address.hostname, address.port)
                writer.write(f"{line} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {self.load.token}\r\n"
                             f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
                head = await reader.readuntil(b"\r\n\r\n")
                await reader.readexactly(int(head.split(b"Content-Length: ")[1].split()[0]))
        except (OSError, asyncio.IncompleteReadError):
            if writer:
                writer.close()
            return GAVE_UP
        idle.append((reader, writer))
        return int(head[9:12])

    async def put(self) -> None:
        asked, turn = time.monotonic(), next(self.turns)
        chain, url = self.chains[turn % len(self.chains)], self.ready[turn % len(self.ready)]
        if self.load.passing:
            chain = {**chain, "id": f"{chain['id']}-{asked}"}
        body = json.dumps({**chain, "bytes": chain["bytes"] + 1 + int(asked * 1000) % 997})
        status = await self.exchange(url, f"PUT /v1/chains/{chain['id']}{self.load.query}", body, self.load.patience_s)
        self.answers.append(Answer(asked - self.began, 1e3 * (time.monotonic() - asked), status))
        while self.load.passing and status in (200, GAVE_UP):
            if await self.exchange(url, f"DELETE /v1/chains/{chain['id']}", "", 30) in (200, 404):
                break
            await asyncio.sleep(0.1)

    def goes_on(self) -> bool:
        return time.monotonic() - self.began < self.load.seconds

    async def balance(self) -> None:
        while self.load.balanced and self.goes_on():
            probes = [self.exchange(url, "GET /healthz?serving=true", "", 0.5) for url in self.load.urls]
            statuses = await asyncio.gather(*probes)
            self.ready = [url for url, status in zip(self.load.urls, statuses) if status == 200] or self.load.urls
            await asyncio.sleep(0.2)

    async def client(self) -> None:
        while self.goes_on():
            await self.put()

    async def run(self) -> list[Answer]:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.balance())
            for _ in range(self.load.clients // self.load.processes):
                tasks.create_task(self.client())
            sent = 0
            while self.load.per_second and self.goes_on():
                due = int((time.monotonic() - self.began) * self.load.per_second / self.load.processes)
                for _ in range(due - sent):
                    tasks.create_task(self.put())
                sent = due
                await asyncio.sleep(0.002)
        return self.answers
