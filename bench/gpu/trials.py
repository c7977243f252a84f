"""One trial of Hollowmere or of the plain batcher, with the same engines, the same cameras and the same count."""
# mypy: disable-error-code="import"
from __future__ import annotations

import contextlib
import ctypes
import os
import random
import socket
import subprocess
import tempfile
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable, Iterator, NamedTuple

import hollowmere
import numpy
from engines import Engine, pool, summary
from plants import MOST_FRAMES, RESULT_BYTES, Case, Model, Plan, cameras_of, command

HERE = Path(__file__).resolve().parent
WARM_UP_S = 3


class Outcome(NamedTuple):
    """Of one model's cameras."""
    cameras: int
    due: int
    missed: int
    causes: dict[str, int]
    latency_us: dict[str, int]


def address(memory: memoryview) -> int:
    return int(numpy.frombuffer(memory, numpy.uint8).__array_interface__["data"][0])


def count(lines: list[str], cameras: dict[str, Model], from_us: int, seconds: int) -> dict[str, Outcome]:
    """Periods are counted by the clock, so silence is a miss."""
    first_us: dict[str, int] = {}
    heard: dict[Model, dict[tuple[str, int], tuple[str, int]]] = defaultdict(dict)
    for name, release, latency, fate in (line.split() for line in lines):
        if fate == "WRONG":
            raise RuntimeError(f"{name} got another frame's result")
        period_us = cameras[name].period_us
        first_us.setdefault(name, from_us + (int(release) - from_us) % period_us)
        if 0 <= (period := round((int(release) - first_us[name]) / period_us)) < seconds * 10**6 // period_us:
            heard[cameras[name]][name, period] = fate, int(latency)
    outcomes = {}
    for model, number in Counter(cameras.values()).items():
        due, fates = number * (seconds * 10**6 // model.period_us), heard[model].values()
        good = [latency_us for fate, latency_us in fates if fate == "ok"]
        causes = Counter(fate for fate, _ in fates if fate != "ok")
        outcomes[model.name] = Outcome(number, due, due - len(good), causes, summary(good))
    return outcomes


class Rig:
    def __init__(self, folder: str, engines: dict[Model, Engine]):
        self.folder, self.engines = folder, engines
        for name, kind in ("cameras", "-pie"), ("batcher", "-shared"):
            subprocess.run(["cc", "-O2", "-pthread", "-fPIC", kind, f"-I{HERE.parents[1]}/sdk", f"{HERE}/{name}.c",
                            "-o", f"{folder}/{name}"], check=True)

    @contextlib.contextmanager
    def stages(self, case: Case, serve: Callable[[Model, Engine, threading.Event], None]) -> Iterator[None]:
        over = threading.Event()
        with ThreadPoolExecutor(len(case)) as threads:
            running = [threads.submit(serve, model, self.engines[model], over) for model in case]
            try:
                yield
            finally:
                over.set()
                for stage in running:
                    stage.result()

    def film(self, case: Case, units: int, seconds: int, port: int, begin: Callable[[], Any]) -> dict[str, Outcome]:
        cameras, from_us = cameras_of(case, units), hollowmere.now_us() + WARM_UP_S * 10**6
        table = "".join(f"{name} {model.frame_bytes} {model.period_us} {model.deadline_us} "
                        f"{random.randrange(model.period_us)} {list(case).index(model)}\n"
                        for name, model in cameras.items())
        with ThreadPoolExecutor(1) as thread:
            begun = thread.submit(begin)
            lines = subprocess.check_output([f"{self.folder}/cameras", str(port), str(WARM_UP_S + seconds)],
                                            input=table, text=True).splitlines()
            begun.result()
        return count(lines, cameras, from_us, seconds)

    def hollowmere(self, plan: Plan, seconds: int) -> dict[str, Outcome]:
        def serve(model: Model, engine: Engine, over: threading.Event) -> None:
            engine.enter()
            with contextlib.closing(hollowmere.stage("edge", model.name)) as stage:
                while not over.is_set():
                    if batch := stage.next_batch(0.05):
                        results = engine.run([address(turn.input) for turn in batch])
                        hollowmere.send_batch(batch, numpy.frombuffer(results, numpy.uint8).reshape(-1, RESULT_BYTES))

        def apply() -> None:
            time.sleep(WARM_UP_S / 3)  # the programs attach
            command("apply", "-f", "-", "--no-wait", given=plan.chains())

        with tempfile.TemporaryDirectory(dir=self.folder) as folder:
            os.environ["HOLLOWMERE_OVERBOOK"] = "1000"  # so that a trial shows what the agents can carry
            cluster = os.environ["HOLLOWMERE_DIR"] = f"{folder}/cluster"
            command("up", plan.write_plant(folder), "--dir", cluster, "--controllers", 1)
            try:
                with self.stages(plan.case, serve):
                    return self.film(plan.case, plan.units, seconds, 0, apply)
            finally:
                command("down")

    def batcher(self, case: Case, units: int, seconds: int, delay_us: int,
                most: int = MOST_FRAMES) -> dict[str, Outcome]:
        library, places, cameras = ctypes.CDLL(f"{self.folder}/batcher"), pool(), cameras_of(case, units)
        library.reset((ctypes.c_void_p * len(places))(*places), len(places))

        def serve(model: Model, engine: Engine, over: threading.Event) -> None:
            engine.enter()
            frames, queue = (ctypes.c_size_t * most)(), list(case).index(model)
            while not over.is_set():
                if size := library.next_batch(queue, most, delay_us, frames):
                    library.answer(queue, engine.run(frames[:size]))

        def accept() -> None:
            for _ in cameras:
                camera = sockets.enter_context(listener.accept()[0])
                camera.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                readers.submit(library.read_frames, camera.fileno())

        with contextlib.ExitStack() as sockets, ThreadPoolExecutor(len(cameras)) as readers, self.stages(case, serve):
            listener = sockets.enter_context(socket.create_server(("127.0.0.1", 0), backlog=len(cameras)))
            listener.settimeout(WARM_UP_S)
            outcomes = self.film(case, units, seconds, listener.getsockname()[1], accept)
        return outcomes
