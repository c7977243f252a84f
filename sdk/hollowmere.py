"""Attaches a Python program to a Hollowmere chain. docs/programs.md is the guide.

    for turn in hollowmere.stage("edge-1", "surface"):
        turn.send(inspect(turn.input))

Times are microseconds on the monotonic clock, as now_us() gives them. hollowmere.h describes the records.
"""
from __future__ import annotations

import fcntl
import logging
import mmap
import os
import select
import socket
import struct
import time
from typing import Callable, Generic, Iterator, TypeVar

__all__ = ["Program", "Result", "Turn", "now_us", "sink", "source", "stage"]

_SOURCE, _STAGE, _SINK = 1, 2, 3
_ATTACH, _ATTACHED, _REFUSED, _READY, _TURN, _DONE, _RESULT = range(1, 8)
_CAUSES = (None, "absent", "overran", "failed", "too_large", "late", "lost", "no_grant")
_VERSION = 1
_SEAL_FUTURE_WRITE = 16
_RETRY_S = 0.05
_ATTACH_RECORD = struct.Struct("=IIII256s256s")
_ANSWER_RECORD = struct.Struct("=IIQQ")
_AGENT_RECORD = struct.Struct("=IIiIQqqqqQQQQ256s")
_log = logging.getLogger("hollowmere")


def now_us() -> int:
    return time.monotonic_ns() // 1000


class _Connection:
    """One stay with one agent. Its memory stays mapped for as long as any view of it lives."""

    def __init__(self, path: str, attach: bytes):
        self.socket = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        self.poller = select.poll()
        self.poller.register(self.socket, select.POLLIN)
        self.memory: list[memoryview] = []
        self.owed: int | None = None
        try:
            # A socket's address holds only 108 bytes, so the file is named through a descriptor.
            file = os.open(path, os.O_PATH)
            try:
                self.socket.connect(f"/proc/self/fd/{file}")
            finally:
                os.close(file)
            self.socket.send(attach, socket.MSG_NOSIGNAL)
        except OSError:
            self.socket.close()
            raise

    def receive(self) -> bytes | None:
        """A turn or a result, or None for the agent's welcome."""
        files: list[int] = []
        if self.memory:
            record = self.socket.recv(_AGENT_RECORD.size)
        else:
            record, files, _, _ = socket.recv_fds(self.socket, _AGENT_RECORD.size, 2)
        try:
            if len(record) != _AGENT_RECORD.size:
                raise ConnectionError("the agent has gone")
            if _ANSWER_RECORD.unpack_from(record)[0] == _REFUSED:
                raise ConnectionError(_text(record[-256:]))
            if self.memory:
                return record
            self.memory = [memoryview(mmap.mmap(files[0], 0, prot=mmap.PROT_READ)), memoryview(mmap.mmap(files[1], 0))]
            fcntl.fcntl(files[1], fcntl.F_ADD_SEALS, _SEAL_FUTURE_WRITE)
            self.socket.send(_ANSWER_RECORD.pack(_READY, 0, 0, 0), socket.MSG_NOSIGNAL)
            return None
        finally:
            for file in files:
                os.close(file)

    def answer(self, number: int | None, failed: bool, length: int) -> None:
        if number is None or number != self.owed:
            return
        record = _ANSWER_RECORD.pack(_DONE, failed, number, length)
        self.owed = None
        try:
            self.socket.send(record, socket.MSG_NOSIGNAL)
        except OSError:
            pass  # the next read finds out that the agent has gone


def _text(field: bytes) -> str:
    return field.partition(b"\0")[0].decode()


class _Instance:
    chain: str
    instance: int  # the release in plant time: it ascends, and is the same on every node
    release_us: int  # the same instant on this machine
    period_us: int

    def _read(self, connection: _Connection, record: bytes) -> tuple[int, int, int, int, memoryview, memoryview]:
        (_, cause, stage, skipped, connection.owed, self.instance, self.release_us, end_us, self.period_us,
         input_at, length, output_at, capacity, chain) = _AGENT_RECORD.unpack(record)
        self.chain = _text(chain)
        inputs, outputs = connection.memory
        return cause, stage, skipped, end_us, inputs[input_at:input_at + length], outputs[output_at:][:capacity]


class Turn(_Instance):
    """One call of a source or a stage. Its views are good until it ends; numpy.frombuffer() uses them with no copy."""
    stage: int  # 0 is the source and 1 the first stage
    finish_by_us: int
    input: memoryview  # read-only
    output: memoryview  # as long as the spec allows

    def __init__(self, connection: _Connection, record: bytes):
        _, self.stage, _, self.finish_by_us, self.input, self.output = self._read(connection, record)
        self._connection, self._number = connection, connection.owed

    def done(self, length: int) -> None:
        """Ends the turn with the first `length` bytes of `output`."""
        self._connection.answer(self._number, False, length)

    def send(self, data: bytes | bytearray | memoryview) -> None:
        """Ends the turn with a copy of any contiguous buffer. If it does not fit, the sink hears `too_large`."""
        view = memoryview(data).cast("B")
        if len(view) <= len(self.output) and self._number == self._connection.owed:
            self.output[:len(view)] = view
        self.done(len(view))

    def fail(self) -> None:
        """Ends the turn with no output. The sink hears `failed`."""
        self._connection.answer(self._number, True, 0)


class Result(_Instance):
    """What a sink hears of one period. `payload` is good until the next result is asked for."""
    deadline_us: int
    payload: memoryview  # read-only; empty if there is a cause
    cause: str | None  # why there is no payload
    stage: int | None  # the one at fault: 0 is the source and 1 the first stage
    skipped: int  # results just before this one that were dropped because the sink was too far behind

    def __init__(self, connection: _Connection, record: bytes):
        cause, stage, self.skipped, self.deadline_us, self.payload, _ = self._read(connection, record)
        self.cause = _CAUSES[cause] if cause < len(_CAUSES) else "unknown"
        self.stage = stage if stage >= 0 else None


_Item = TypeVar("_Item", Turn, Result)


class Program(Generic[_Item]):
    """An endless series of turns or results, for one thread at a time. Asking for the first says that it is ready."""

    def __init__(self, item: Callable[[_Connection, bytes], _Item], role: int, node: str, name: str,
                 directory: str | os.PathLike[str] | None):
        if max(len(node.encode()), len(name.encode())) > 255:
            raise ValueError("a name is longer than 255 bytes")
        folder = directory or os.environ.get("HOLLOWMERE_DIR") or "/run/hollowmere-agent"
        given = None if directory else os.environ.get("HOLLOWMERE_SOCKET")
        self.path = given or os.path.join(folder, "programs", node.replace("/", "%2F") + ".sock")
        self.problem: str | None = None  # why it is not attached
        self._item: Callable[[_Connection, bytes], _Item] = item
        self._attach = _ATTACH_RECORD.pack(_ATTACH, _VERSION, role, 0, node.encode(), name.encode())
        self._connection: _Connection | None = None
        self._retry_at = 0.0

    def __iter__(self) -> Iterator[_Item]:
        while True:
            if item := self.next():
                yield item

    def next(self, timeout: float | None = None) -> _Item | None:
        """Attaches whenever it has to. A turn that is still open fails. Gives None after `timeout` seconds."""
        end = time.monotonic() + (1e6 if timeout is None else timeout)
        if self._connection:
            self._connection.answer(self._connection.owed, True, 0)
        while True:
            try:
                if not self._connection and time.monotonic() >= self._retry_at:
                    self._connection = _Connection(self.path, self._attach)
                if not self._connection:
                    time.sleep(max(0, min(self._retry_at, end) - time.monotonic()))
                elif self._connection.poller.poll(max(0, end - time.monotonic()) * 1000):
                    if record := self._connection.receive():
                        return self._item(self._connection, record)
                    self.problem = None
            except OSError as error:
                self._give_up(error.strerror or str(error))
            if timeout is None:
                end = time.monotonic() + 1e6
            elif time.monotonic() >= end:
                return None

    def close(self) -> None:
        """Leaves the agent. A later next() attaches again."""
        if self._connection:
            self._connection.socket.close()
        self._connection = None

    def _give_up(self, problem: str) -> None:
        if problem != self.problem:
            _log.warning("waiting for %s: %s", self.path, problem)
        self.problem = problem
        self._retry_at = time.monotonic() + _RETRY_S
        self.close()


def source(device: str, chain: str, directory: str | os.PathLike[str] | None = None) -> Program[Turn]:
    """`directory` is the cluster's. By default it uses $HOLLOWMERE_SOCKET, $HOLLOWMERE_DIR or the packaged agent."""
    return Program(Turn, _SOURCE, device, chain, directory)


def stage(node: str, program: str, directory: str | os.PathLike[str] | None = None) -> Program[Turn]:
    return Program(Turn, _STAGE, node, program, directory)


def sink(device: str, chain: str, directory: str | os.PathLike[str] | None = None) -> Program[Result]:
    return Program(Result, _SINK, device, chain, directory)
