"""Attaches a Python program to a Hollowmere chain. docs/programs.md is the guide. It needs Python 3.8 or later.

    for turn in hollowmere.stage("edge-1", "surface"):
        turn.send(inspect(turn.input))

Times are microseconds on the monotonic clock, as now_us() gives them. hollowmere.h describes the records.
"""
from __future__ import annotations

import array
import collections
import contextlib
import fcntl
import functools
import itertools
import json
import logging
import marshal
import mmap
import operator
import os
import platform
import select
import socket
import struct
import threading
import time
import traceback
import weakref
from typing import Any, Callable, Collection, ContextManager, Generic, Iterable, Iterator, NamedTuple, TypeVar

__all__ = ["Group", "Program", "Result", "Source", "Turn", "now_us", "send_batch", "sink", "source", "stage"]

_SOURCE, _STAGE, _SINK = 1, 2, 3
_MOST_LATE_US = 100_000  # no answer is of use that comes so long after `finish_by_us`
_ATTACH, _ATTACHED, _REFUSED, _READY, _TURN, _DONE, _RESULT, _BELL, _PUSH, _WATCH = range(1, 11)
_OF_PERIOD, _OF_PART, _OF_PATH = range(3)
_IS_TAKEN, _BEYOND_RATE, _NOT_RUNNING, _TOO_LARGE, _NO_SUCH_RECIPE, _TOO_MANY = range(6)
_CAUSES = (None, "absent", "overran", "failed", "too_large", "late", "lost", "no_grant", "nothing")
_MADE, _GAVE_UP, _HAD_NOTHING, _TOOK_LATE = range(4)
_VERSION = 1
_STATES_OFFSET = _MINDS_LEASES = 1
_DETAILS = 2 if struct.calcsize("P") >= 8 else 1  # 2 asks for more memory than a 32-bit process can map
_ADD_SEALS, _SEAL_FUTURE_WRITE, _DONT_DUMP = 1033, 16, 16  # not every build of Python names them
_RETRY_S = 0.05
_REST_OF_BATCH_MS = 10
_SLOW_AGAIN_WITHIN = 128  # results; a sink that takes longer than a period twice in so many is too slow
_LONGEST_NAME_PART = 250  # bytes; a file's name has at most 255
_ATTACH_RECORD = struct.Struct("=IIII256s256s")
_ANSWER_HEAD, _ANSWER_REST = struct.Struct("=IIQ"), struct.Struct("=QIIQq")  # a short one ends with its length
_READY_RECORD = struct.Struct("=IIqQ")
_AGENT_RECORD = struct.Struct("=IIiIQqqqqQQQQ256sQIIQQQQQQQQqqIIII72sqQ")
_PUSH_RECORD, _SOURCE_PAGE = struct.Struct("=IIQqQ64s64s"), struct.Struct("=qqQQQII")
_TAG_BYTES = _RECIPE_BYTES = 64
_PUSH_PATIENCE_S, _WARN_EVERY_S = 2, 10
_LEASE_OFFSET, _RESULT_OUTPUT_BYTES = 8, 16
_SHORTEST_RECORD_BYTES = 344  # an agent may leave out all that follows `text`
_OLDEST_FRAME_US, _NEWEST_FRAME_US = 1800 * 10**6, 10**6  # a camera's own clock may be a little ahead
_ORIGIN_RECORD = struct.Struct("=QQIi256s256s")
_ORIGIN_BYTES = _ORIGIN_RECORD.size
_RING_READY_DETAILS = struct.Struct("=QII")
_BELL_RECORD = struct.pack("=I", _BELL)
# Python has no memory fences. This processor keeps the order of all but a load after a store, and a lock sees to that.
_TAKES_RINGS = platform.machine() == "x86_64"
_QUEUE_LENGTH, _MOST_MEMBERS, _MOST_FRAMES = 512, 1 << 16, 64
_QUEUE_BYTES, _QUEUE_HEAD_BYTES = 1152, 128  # an hm_queue
_BUSY_CORE, _AWAITED = 1, 16  # among its words
_RING_AT, _ORDER_AT, _SLOTS_AT, _SLOT_BYTES = 4096, 4160, 4352, 768  # in an hm_post
_SENT, _TAKEN = _RING_AT // 4, _RING_AT // 4 + 32  # among its words
_SLOT_RECORD_AT = 64
_WORD = 0xFFFFFFFF
_LOOK_EVERY_US, _LEAST_LINGER_US, _MOST_LINGER_US, _TURNS_TO_LINGER_AGAIN = 200, 50, 500, 4  # as in hollowmere.h
_NAP_US, _NAP_EARNED_US, _MOST_EARNED_US = 400, 200, 20_000  # likewise
_Pin = Callable[[memoryview], ContextManager[object]]
_pinned_by_parent: list[object] = []  # kept, since a generator that is dropped runs its `finally`
_thread = threading.local()  # the cores that it may use, and those that this module has left it
_log = logging.getLogger("hollowmere")
_now_ns, _new_lock, _new_tuple = time.monotonic_ns, threading.Lock, tuple.__new__  # each turn would look them up


def now_us() -> int:
    return _now_ns() // 1000


class _Record(NamedTuple):
    kind: int
    cause: int
    stage: int
    skipped: int
    number: int
    instance: int
    release_us: int
    finish_by_us: int
    period_us: int
    input_offset: int
    input_length: int
    output_offset: int
    output_capacity: int
    text: bytes
    origins_offset: int
    origin_count: int
    frames_after: int
    hop_offset: int
    hop_length: int
    params_offset: int
    params_length: int
    state_offset: int
    state_length: int
    keep_offset: int
    keep_capacity: int
    taken_us: int
    state_since: int
    missed: int
    pace_kbps: int
    subject: int
    tag_length: int
    tag: bytes
    run: int
    parts: int


class _Page(NamedTuple):
    first_turn_us: int
    served_until_us: int
    room_offset: int
    room_bytes: int
    answers: int
    uptake: int
    pace_kbps: int


class _Board:
    """This end of an hm_board. Each step may be repeated, so an error from a signal's handler does no harm."""

    def __init__(self, outputs: memoryview, welcome: _Record):
        self.number, self.agent = welcome.number, welcome.instance
        ours, theirs = outputs[:_QUEUE_BYTES], outputs[_QUEUE_BYTES:2 * _QUEUE_BYTES]
        self.ours, self.our_members = ours.cast("I"), ours[_QUEUE_HEAD_BYTES:].cast("H")
        self.theirs, self.their_members = theirs.cast("I"), theirs[_QUEUE_HEAD_BYTES:].cast("H")
        self.rung_for, self.read, self.busy_core = _WORD, 0, _WORD

    def keep_off_busy_core(self) -> None:
        """As hm_keep_off_() in hollowmere.h."""
        self.busy_core, cores = self.ours[_BUSY_CORE], os.sched_getaffinity(0)
        if cores != getattr(_thread, "left", None):
            _thread.own = cores
        _thread.left = _thread.own - {self.busy_core - 1} if len(_thread.own) > 1 else _thread.own
        if cores != _thread.left:
            try:
                os.sched_setaffinity(0, _thread.left)
            except OSError as error:
                if _is_from_signal_handler(error):
                    raise

    def tell_agent(self, member: int, connection: socket.socket) -> None:
        queue = self.theirs
        written = queue[0]
        self.their_members[written % _QUEUE_LENGTH] = member
        queue[0] = written = (written + 1) & _WORD
        _new_lock().acquire()
        awaited = queue[_AWAITED]
        if awaited != written and awaited != self.rung_for:
            connection.send(_BELL_RECORD, socket.MSG_NOSIGNAL)
            self.rung_for = awaited

    def ask_for_bell(self) -> None:
        self.ours[_AWAITED] = self.ours[0]
        _new_lock().acquire()

    def add_news(self, due: collections.deque[int], members: int) -> None:
        written = self.ours[0]
        start, count = self.read % _QUEUE_LENGTH, (written - self.read) & _WORD
        if count:
            news = self.our_members[start:start + count].tolist()
            news += self.our_members[:count - len(news)].tolist()
            due.extend(news if (self.ours[0] - self.read) & _WORD < _QUEUE_LENGTH else range(members))
            self.read = written


class _Connection:
    """One stay with one agent. Its memory stays mapped for as long as any view of it lives.

    A signal's handler may raise between any two of Python's instructions. So a record passes the socket, and that is
    noted, within one call of a built-in function. Otherwise a turn could stay unanswered for ever."""

    def __init__(self, path: str, attach: bytes, pin: _Pin, group: Group | None, member: int):
        self.socket = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        self.poller = select.poll()
        self.poller.register(self.socket, select.POLLIN)
        self.node = _text(_ATTACH_RECORD.unpack(attach)[4])
        self.memory: list[memoryview] = []  # its inputs and its outputs
        self.is_half_attached = False  # the welcome may have left the socket, and `ready` may not have been sent
        self.pin, self.pinned, self.pid = pin, contextlib.ExitStack(), os.getpid()
        self.owed: dict[int, int] = {}  # by number, with the outcome if it is left open
        self.unnoted: list[bytes] = []  # records that have left the socket, and may not be in `owed` yet
        self.group, self.member = group, member
        self.board: _Board | None = None  # None if the records come on the socket
        self.shares_board = self.has_hung_up = self.is_in_batch = False
        self.taken = 0  # from the ring
        self.page_at: int | None = None  # of a source, in the output memory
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

    def has_record(self) -> bool:
        return self.board is not None and self.words[_SENT] != self.taken & _WORD

    def wait(self, most_ms: float) -> bool:
        """Whether receive() has something. Its group has looked at the socket of one that shares a board."""
        if self.shares_board or (self.is_in_batch and self.has_record()):
            return self.has_record()
        polled = self.poller.poll(most_ms)
        self.has_hung_up = bool(polled and polled[0][1] & select.POLLHUP)
        if polled and self.board and not self.has_hung_up:
            self._take_bell(self.board)
            return self.has_record()
        return bool(polled)

    def _take_bell(self, board: _Board) -> None:
        """It stays in the socket until the ring is empty."""
        if not self.has_record():
            board.ask_for_bell()
            if not self.has_record():
                self.read_bell()

    def read_bell(self) -> None:
        try:
            data = self.socket.recv(_AGENT_RECORD.size)
        except BlockingIOError:
            return
        if data != _BELL_RECORD:
            _checked_record_in(data)

    def receive(self) -> _Record | None:
        """A turn or a result, or None for the agent's welcome or a bell."""
        if not self.memory:
            self._take_welcome()
            return None
        if self.has_hung_up:
            raise self.drop_backlog()
        if board := self.board:
            if board.ours[_BUSY_CORE] != board.busy_core:
                board.keep_off_busy_core()
            outputs = self.memory[1]
            slot = _SLOTS_AT + outputs[_ORDER_AT + self.taken % _MOST_FRAMES] * _SLOT_BYTES
            record: _Record = _new_tuple(_Record, _AGENT_RECORD.unpack_from(outputs, slot + _SLOT_RECORD_AT))
            number = record.number
            self.owed[number] = _GAVE_UP
            self.taken = number
            self.words[_TAKEN] = number & _WORD
            self.is_in_batch = record.frames_after > 0
            if not self.shares_board:
                self._take_bell(board)
            return record
        self.unnoted.extend(map(self.socket.recv, [_AGENT_RECORD.size]))
        if self.unnoted[-1] == _BELL_RECORD:
            self.unnoted.clear()
            return None
        record = _checked_record_in(self.unnoted[-1])
        self.owed[record.number] = _GAVE_UP
        self.unnoted.clear()
        return record

    def _take_welcome(self) -> None:
        self.is_half_attached = True
        files = array.array("i")
        data, rights, _, _ = self.socket.recvmsg(_AGENT_RECORD.size, socket.CMSG_LEN(2 * files.itemsize))
        files.frombytes(b"".join(numbers for _, _, numbers in rights))
        try:
            welcome = _checked_record_in(data)
            if len(files) < 2:
                raise ConnectionError("too many open files")
            self.memory = [_map(files[0], mmap.PROT_READ), _map(files[1], mmap.PROT_READ | mmap.PROT_WRITE)]
            self.words, self.longs = self.memory[1].cast("I"), self.memory[1].cast("q")
            fcntl.fcntl(files[1], _ADD_SEALS, _SEAL_FUTURE_WRITE)
            try:
                self.pinned.enter_context(self.pin(self.memory[0]))
            except BaseException:
                self.socket.shutdown(socket.SHUT_RDWR)  # so the name is free for a spare
                raise
            ring = self._take_ring(welcome) if welcome.number and _TAKES_RINGS else b""
            self.socket.send(_ready_record() + ring, socket.MSG_NOSIGNAL)
            if welcome.output_capacity >= _SOURCE_PAGE.size:
                self.page_at = welcome.output_offset
            self.is_half_attached = False
        finally:
            for file in files:
                os.close(file)

    def _take_ring(self, welcome: _Record) -> bytes:
        board = _Board(self.memory[1], welcome)
        if self.group:
            if not self.group._at_board:
                self.group._board = board
            if self.group._board and self.group._board.agent == board.agent:
                self.group._at_board.add(self)
                board, self.shares_board = self.group._board, True
        self.board = board
        return _RING_READY_DETAILS.pack(board.number, self.member, 0)

    def page(self) -> _Page | None:
        return None if self.page_at is None else _Page._make(_SOURCE_PAGE.unpack_from(self.memory[1], self.page_at))

    def drop_backlog(self) -> ConnectionError:
        """Gives only the refusal, if any. A spare or another host may have had later instances than those that wait."""
        waiting = map(_record_in, iter(functools.partial(self.socket.recv, _AGENT_RECORD.size), b""))
        return ConnectionError(next((_text(one.text) for one in waiting if one.kind == _REFUSED), "the agent has gone"))

    def answer_the_rest(self) -> None:
        while self.unnoted:
            if (record := _record_in(self.unnoted[0])).kind in (_TURN, _RESULT):
                self.owed.setdefault(record.number, _GAVE_UP)
            del self.unnoted[0]
        for number in [*self.owed]:
            if number > self.taken:
                self.taken = number
            self.answer(number, self.owed[number])

    def close(self) -> None:
        if self.group:
            self.group._forget(self)
        self.socket.close()
        self.owed.clear()
        if self.pid == os.getpid():
            self.pinned.close()
        else:
            _pinned_by_parent.append(self.pinned)

    def input_at(self, offset: int, length: int) -> memoryview:
        return self.memory[0][offset:offset + length]

    def answer(self, number: int, outcome: int, length: int = 0, kept: int | None = None,
               taken_us: int | None = None) -> None:
        # A bad length raises before anything is sent, and so leaves the turn open.
        details = _ANSWER_REST.pack(length, kept is not None, taken_us is not None, kept or 0, taken_us or 0)
        if number not in self.owed:
            return
        try:
            if self.board:
                outputs = self.memory[1]
                slot = _SLOTS_AT + outputs[_ORDER_AT + (number - 1) % _MOST_FRAMES] * _SLOT_BYTES
                if self.longs[slot // 8 + 1] != number:
                    outputs[slot + 16:slot + 48] = details
                    self.words[slot // 4 + 1] = outcome
                    self.longs[slot // 8 + 1] = number
                self.board.tell_agent(self.member, self.socket)
                del self.owed[number]
                return
            record = _ANSWER_HEAD.pack(_DONE, outcome, number)
            record += details[:8] if kept is None and taken_us is None else details
            sending = map(self.socket.send, [record], [socket.MSG_NOSIGNAL])
            next(map(self.owed.pop, itertools.compress([number], sending)))
        except OSError as error:  # if the agent has gone, the next read finds out
            if _is_from_signal_handler(error):
                raise
            del self.owed[number]


def _checked_record_in(data: bytes) -> _Record:
    if len(data) < _SHORTEST_RECORD_BYTES:
        raise ConnectionError("the agent has gone")
    record = _record_in(data)
    if record.kind == _REFUSED:
        raise ConnectionError(_text(record.text))
    return record


def _record_in(data: bytes) -> _Record:
    return _Record._make(_AGENT_RECORD.unpack(data.ljust(_AGENT_RECORD.size, b"\0")))


def _ready_record() -> bytes:
    """Tells the agent how far a time namespace shifts this process's monotonic clock."""
    if not os.access("/proc/self/timens_offsets", os.R_OK):
        return _READY_RECORD.pack(_READY, _MINDS_LEASES, 0, 0)
    with open("/proc/self/timens_offsets") as file:
        _, seconds, nanoseconds = file.readline().split()
    offset_us = int(seconds) * 10**6 + int(nanoseconds) // 1000
    return _READY_RECORD.pack(_READY, _MINDS_LEASES, offset_us, _STATES_OFFSET)


def _map(file: int, protection: int) -> memoryview:
    """Leaves the memory out of core dumps, for which Linux would fill gigabytes of it that were never used."""
    memory = mmap.mmap(file, 0, prot=protection)
    memory.madvise(_DONT_DUMP)
    return memoryview(memory)


def _is_from_signal_handler(error: OSError) -> bool:
    """The program's handlers run within this module's calls, and may raise any error, such as TimeoutError."""
    modules = {frame.f_globals.get("__name__") for frame, _ in traceback.walk_tb(error.__traceback__)}
    return not modules <= {__name__, "socket"}


def _socket_name(node: str) -> str:
    """An id that is too long for a file's name is cut into folders."""
    name = node.replace("/", "%2F").encode()
    parts = [name[start:start + _LONGEST_NAME_PART] for start in range(0, len(name), _LONGEST_NAME_PART)]
    return os.fsdecode(b".more/".join(parts) + b".sock")


def _flat(data: memoryview) -> memoryview | bytes:
    return data.cast("B") if data.c_contiguous and data.nbytes > 0 else data.tobytes()


@functools.lru_cache(maxsize=256)
def _parsed_once(params: bytes) -> bytes:
    """Each turn needs a copy of its own, which is much quicker to make from this form than from JSON."""
    return marshal.dumps(json.loads(params))


def _text(field: bytes) -> str:
    return field.partition(b"\0")[0].decode()


@functools.lru_cache(maxsize=256)
def _makers_in(origins: bytes) -> tuple[tuple[str, str], ...]:
    return tuple((_text(program), _text(node)) for *_, program, node in _ORIGIN_RECORD.iter_unpack(origins))


def _cause(number: int) -> str | None:
    return _CAUSES[number] if number < len(_CAUSES) else "unknown"


def _sane(taken_us: int) -> int:
    if not -_NEWEST_FRAME_US <= now_us() - taken_us <= _OLDEST_FRAME_US:
        raise ValueError(f"taken_us is {taken_us}, which is over a second ahead or half an hour ago: "
                         f"it must be on the clock of now_us(), which reads {now_us()}")
    return int(taken_us)


def _field(name: str) -> Any:
    """Most programs read few of a record's fields, and each that is taken out ahead would cost every turn."""
    return property(operator.attrgetter(f"_record.{name}"))


class _Instance:
    instance: int = _field("instance")  # the release in plant time: it ascends, and is the same on every node
    release_us: int = _field("release_us")  # the same instant on this machine
    period_us: int = _field("period_us")
    taken_us: int | None = None  # when the oldest picture behind it was taken, if a source has said so
    _origins = b""
    _connection: _Connection
    _record: _Record

    @property
    def chain(self) -> str:
        return self._record.text.partition(b"\0")[0].decode()

    @property
    def tag(self) -> bytes | None:
        """In a triggered chain, the part's; None in a word about the path."""
        return None if self._record.subject == _OF_PATH else self._record.tag[:self._record.tag_length]


class Turn(_Instance):
    """One frame for a source or a stage. Its views are good until it ends; numpy.frombuffer() copies nothing."""
    stage: int = _field("stage")  # 0 is the source and 1 the first stage
    finish_by_us: int = _field("finish_by_us")
    pace_kbps: int = _field("pace_kbps")  # for a hosted camera: the rate on the wire at which it must send this frame
    state = b""  # for a stage with `state_bytes`: what the last turn that counts has kept
    missed: int = _field("missed")  # frames since that turn which the state knows nothing of
    state_reset = False  # the state begins anew with this turn, and is empty
    _params = b"{}"
    _kept: int | None = None  # the length of the next state

    def __init__(self, connection: _Connection, record: _Record):
        self._connection, self._record = connection, record
        if count := record.origin_count:
            at = record.origins_offset
            self._origins = connection.memory[0][at:at + count * _ORIGIN_BYTES].tobytes()
        if record.taken_us:
            self.taken_us = record.taken_us
        if record.params_length:
            self._params = connection.input_at(record.params_offset, record.params_length).tobytes()
        if record.keep_capacity:
            self.state = connection.input_at(record.state_offset, record.state_length).tobytes()
            self.state_reset = record.state_since == record.instance

    @property
    def input(self) -> memoryview:
        """Read-only. Of several inputs, it is the first that came."""
        at = self._record.input_offset
        return self._connection.memory[0][at:at + self._record.input_length]

    @property
    def output(self) -> memoryview:
        """As long as the spec allows."""
        at = self._record.output_offset
        return self._connection.memory[1][at:at + self._record.output_capacity]

    @functools.cached_property
    def inputs(self) -> dict[str, memoryview]:
        """Those that came, by their names in the stage's `from`."""
        return {_text(name): self._connection.input_at(offset, length)
                for offset, length, cause, _, name, _ in _ORIGIN_RECORD.iter_unpack(self._origins) if not cause}

    @functools.cached_property
    def missing(self) -> dict[str, str | None]:
        """The others, each with its cause."""
        return {_text(name): _cause(cause) for _, _, cause, _, name, _ in _ORIGIN_RECORD.iter_unpack(self._origins)
                if cause}

    @functools.cached_property
    def params(self) -> Any:
        """This frame's recipe, or the `params` of its spec, or an empty dict."""
        return marshal.loads(_parsed_once(self._params))

    def keep(self, data: Any) -> None:
        """Leaves a copy of any buffer as the next turn's state. Call it before the turn ends, also by skip().

        If it does not fit, the turn ends, the sink hears `too_large`, and ValueError is raised."""
        view, record = memoryview(data), self._record
        if record.number not in self._connection.owed:
            raise ValueError("the turn has ended: call keep() before send(), done() or skip()")
        self._kept = view.nbytes
        if view.nbytes > record.keep_capacity:
            self.done(0)
            raise ValueError(f"a state of {view.nbytes} bytes does not fit: state_bytes is {record.keep_capacity}")
        self._connection.memory[1][record.keep_offset:record.keep_offset + view.nbytes] = _flat(view)

    def done(self, length: int, taken_us: int | None = None) -> None:
        """Ends the turn with the first `length` bytes of `output`. A source may say when its frame was taken."""
        taken_us = None if taken_us is None else _sane(taken_us)
        self._connection.answer(self._record.number, _MADE, length, self._kept, taken_us)

    def send(self, data: Any, taken_us: int | None = None) -> None:
        """Ends the turn with a copy of any buffer, such as an array. If it does not fit, the sink hears `too_large`."""
        connection, record = self._connection, self._record
        if data.__class__ is not bytes:
            data = _flat(memoryview(data))
        length, at = len(data), record.output_offset
        if length <= record.output_capacity and record.number in connection.owed:
            connection.memory[1][at:at + length] = data
        connection.answer(record.number, _MADE, length, self._kept, None if taken_us is None else _sane(taken_us))

    def fail(self) -> None:
        """Ends the turn with no output. The sink hears `failed`."""
        self._connection.answer(self._record.number, _GAVE_UP)

    def skip(self) -> None:
        """There is nothing to send this period. No later stage is called, and the sink hears `nothing`: no miss."""
        self._connection.answer(self._record.number, _HAD_NOTHING, kept=self._kept)


def send_batch(batch: Collection[Turn], rows: Collection[Any]) -> None:
    """Ends each turn with its row of an array, or of a list of buffers. If their numbers differ, nothing is sent."""
    if len(rows) != len(batch):
        raise ValueError(f"{len(rows)} rows cannot answer a batch of {len(batch)} frames")
    for turn, row in zip(batch, rows):
        turn.send(row)


class Result(_Instance):
    """What a sink hears of one period, or of one part. `payload` is good until the next result is asked for."""
    deadline_us: int = _field("finish_by_us")
    cause: str | None = None  # why there is no payload
    hop: str | None = None  # where its frame was dropped, if that is known: such as "edge-1" or "sw-1 -> edge-1"
    skipped: int  # words left out just before this one: the sink was too slow for them, or a part's tag was lost
    may_have_skipped = False  # beyond those, frames before this one may have had no word, and nobody knows how many
    state_reset = False  # a stage's state has begun anew since the last payload that any program of this sink got

    def __init__(self, connection: _Connection, record: _Record):
        self._connection, self._record, self.skipped = connection, record, record.skipped
        if count := record.origin_count:
            at = record.origins_offset
            self._origins = connection.memory[0][at:at + count * _ORIGIN_BYTES].tobytes()
        if record.cause:
            self.cause = _cause(record.cause)
        if record.hop_length:
            self.hop = str(connection.input_at(record.hop_offset, record.hop_length), "utf-8")
        if _now_ns() // 1000 > record.finish_by_us and self.cause in (None, "nothing"):
            self.cause, self.hop, connection.owed[record.number] = "late", connection.node, _TOOK_LATE
            if record.output_capacity:  # the agent may have to count this cycle before it gets the answer
                connection.memory[1][record.output_offset] = 1
        if record.taken_us and (not self.cause or record.subject == _OF_PART):
            self.taken_us = record.taken_us

    @property
    def payload(self) -> memoryview:
        """Read-only, and empty if there is a cause."""
        at = self._record.input_offset
        return self._connection.memory[0][at:at if self.cause else at + self._record.input_length]

    @property
    def stage(self) -> int | None:
        """The one at fault: 0 is the source and 1 the first stage."""
        return self._record.stage if self._record.stage >= 0 else None

    @property
    def made_by(self) -> list[tuple[str, str]]:
        """The program and the node of each stage that it has passed."""
        return list(_makers_in(self._origins))

    @property
    def program(self) -> str | None:
        """The last of those, which made the payload or is at fault."""
        return self.made_by[-1][0] if self._origins else None

    @property
    def node(self) -> str | None:
        return self.made_by[-1][1] if self._origins else None

    def may_act(self) -> bool:
        """Whether no other host of the device can have given out a later result by now.

        A sink gets no result of which that is untrue, so ask only if much time can pass before you act on it."""
        record = self._record
        return (record.output_capacity < _RESULT_OUTPUT_BYTES or
                _now_ns() // 1000 <= self._connection.longs[(record.output_offset + _LEASE_OFFSET) // 8])


def _skip_overdue(connection: _Connection, result: Result, end: float) -> Result:
    """Gives the first result that is still in time, or else the last that has come by `end`."""
    began_us = now_us()
    while result.deadline_us < now_us():
        # The agent may hold more results than the socket does, or may have dropped the newest for lack of room.
        expects_more = result.cause == "late" and result.deadline_us < began_us
        wait_ms = min(result.period_us / 1000 + _REST_OF_BATCH_MS, (end - time.monotonic()) * 1000)
        if not connection.wait(max(0, wait_ms) if expects_more else 0):
            break
        for number in list(connection.owed):
            connection.answer(number, _TOOK_LATE)
        if record := connection.receive():
            result = Result(connection, record._replace(skipped=record.skipped + result.skipped + 1))
    return result


class _Habit:
    """A stage whose turns follow each other closely stays awake for a moment after its answer."""

    def __init__(self) -> None:
        self.soon_us = 0  # a turn before then is close behind the last; 0 unless a stage has had that
        self.began_us = self.left_us = self.sleeps_left = 0

    def begin_wait(self, at_us: int) -> None:
        took_us = at_us - self.began_us
        wait_us = (took_us if took_us > _LEAST_LINGER_US else _LEAST_LINGER_US) + self.left_us
        self.soon_us = at_us + (wait_us if wait_us < _MOST_LINGER_US else _MOST_LINGER_US)

    def lingers(self) -> bool:
        return not self.sleeps_left and now_us() < self.soon_us

    def learn(self, at_us: int) -> None:
        if self.soon_us > at_us:
            self.left_us, self.sleeps_left = self.soon_us - at_us, self.sleeps_left and self.sleeps_left - 1
        elif self.soon_us:
            self.left_us, self.sleeps_left = 0, self.sleeps_left or _TURNS_TO_LINGER_AGAIN
        self.began_us, self.soon_us = at_us, 0


_Item = TypeVar("_Item", Turn, Result)


class Program(Generic[_Item]):
    """An endless series of turns or results, for one thread at a time. Asking for the first says that it is ready."""

    def __init__(self, item: Callable[[_Connection, _Record], _Item], role: int, node: str, name: str,
                 directory: str | os.PathLike[str] | None, pin: _Pin = contextlib.nullcontext,
                 watches_path: bool = False):
        if max(len(node.encode()), len(name.encode())) > 255:
            raise ValueError("a name is longer than 255 bytes")
        folder = directory or os.environ.get("HOLLOWMERE_DIR") or "/run/hollowmere-agent"
        given = None if directory else os.environ.get("HOLLOWMERE_SOCKET")
        self.path = given or os.path.join(folder, "programs", _socket_name(node))
        self.problem: str | None = None  # why it is not attached
        self._item: Callable[[_Connection, _Record], _Item] = item
        self._attach = _ATTACH_RECORD.pack(_ATTACH, _VERSION, role, _DETAILS, node.encode(), name.encode())
        self._connection: _Connection | None = None
        self._pin, self._watches_path = pin, watches_path
        self._group: Group | None = None
        self._retry_at = 0.0
        self._is_too_slow = self._has_had_turn = False
        self._role, self._is_stage, self._habit = role, role == _STAGE, _Habit()
        self._back_by_us: int | None = None  # a sink that keeps up asks for its next result by then
        self._results_since_slow = _SLOW_AGAIN_WITHIN
        self._last_reset = self._told_reset = 0  # the instances of those that a sink has got, and has been told of
        self._run = self._parts = 0  # as in the last word that had them
        _programs.add(self)

    def __iter__(self) -> Iterator[_Item]:
        while True:
            if item := self.next():
                yield item

    def batches(self) -> Iterator[list[_Item]]:
        while True:
            yield self.next_batch()

    def next(self, timeout: float | None = None) -> _Item | None:
        """Attaches whenever it has to. A turn that is still open fails. Gives None after `timeout` seconds.

        The frames of a batch come one after another."""
        return next(iter(self._take(timeout, whole_batch=False)), None)

    def next_batch(self, timeout: float | None = None) -> list[_Item]:
        """The same for all frames that are booked together. End each by itself. Empty after `timeout` seconds."""
        return self._take(timeout, whole_batch=True)

    def _take(self, timeout: float | None, whole_batch: bool) -> list[_Item]:
        if self._group:
            raise ValueError("it is in a group, so ask that")
        end = time.monotonic() + (1e6 if timeout is None else timeout)
        self._come_back(now_us())
        if self._has_had_turn:
            self._has_had_turn = False
            self._habit.begin_wait(now_us())
        while True:
            try:
                if not self._connection and time.monotonic() >= self._retry_at:
                    self._connection = _Connection(self.path, self._attach, self._pin, None, 0)
                if not self._connection:
                    time.sleep(max(0, min(self._retry_at, end) - time.monotonic()))
                elif self._connection.wait(0 if self._habit.lingers() else max(0, end - time.monotonic()) * 1000):
                    items = self._receive(self._connection, whole_batch, end)
                    if items is None:
                        continue
                    if items:
                        self._habit.learn(now_us())
                        self._has_had_turn = self._is_stage
                        return items
            except OSError as error:
                self._give_up(error)
            if timeout is None:
                end = time.monotonic() + 1e6
            elif time.monotonic() >= end:
                return []

    def _come_back(self, at_us: int) -> None:
        """Fails what is still open, and notes whether a sink has taken longer than a period again.

        After a single pause it catches up by itself."""
        connection = self._connection
        if connection and connection.is_half_attached:
            self.close()  # an error has come between the welcome and `ready`, so it attaches anew
        elif connection and (connection.owed or connection.unnoted):
            connection.answer_the_rest()
        back_by_us, self._back_by_us = self._back_by_us, None
        if back_by_us is None:
            return
        self._results_since_slow += 1
        if at_us > back_by_us:
            self._is_too_slow, self._results_since_slow = self._results_since_slow <= _SLOW_AGAIN_WITHIN, 0

    def _receive(self, connection: _Connection, whole_batch: bool, end: float) -> list[_Item] | None:
        """Empty after the welcome, and None after a result or a source's turn that another host may have overtaken."""
        is_welcome = not connection.memory
        record = connection.receive()
        self.problem = None
        if record is None:
            if is_welcome and self._watches_path:
                connection.socket.send(struct.pack("=I", _WATCH), socket.MSG_NOSIGNAL)
            return []
        item = self._item(connection, record)
        if isinstance(item, Result):
            return self._hand_out(connection, item, end)
        if self._role == _SOURCE and now_us() > record.finish_by_us + _MOST_LATE_US:
            item.fail()
            return None
        items = [item]
        while whole_batch and record.frames_after and connection.wait(_REST_OF_BATCH_MS) and (
                record := connection.receive()):
            items.append(self._item(connection, record))
        return items

    def _hand_out(self, connection: _Connection, result: Result, end: float) -> list[Any] | None:
        if self._is_too_slow:
            result = _skip_overdue(connection, result, end)
        if not result.may_act():
            for number in list(connection.owed):
                connection.answer(number, _TOOK_LATE)
            return None
        record = result._record
        # No part is left out for being late, since its tag still matters.
        self._is_too_slow = False
        self._back_by_us = _now_ns() // 1000 + record.period_us if record.subject == _OF_PERIOD else None
        # A sink may not get the first result of a new state, so it is told with the first payload that it does get.
        self._last_reset = record.state_since or self._last_reset
        if self._last_reset != self._told_reset and not result.cause:
            result.state_reset, self._told_reset = True, self._last_reset
        if record.run:
            self._count_skipped(result, record)
        return [result]

    def _count_skipped(self, result: Result, record: _Record) -> None:
        """This also counts the words that were lost with an agent or a lease."""
        before = record.parts - (record.subject != _OF_PATH)
        if record.run == self._run:
            result.skipped = before - self._parts
        else:
            result.may_have_skipped = before != result.skipped
        self._run, self._parts = record.run, record.parts

    def close(self) -> None:
        """Leaves the agent. A later next() attaches again."""
        connection, self._connection = self._connection, None
        if connection:
            connection.close()

    def _give_up(self, error: OSError) -> None:
        if _is_from_signal_handler(error):
            raise error
        problem = error.strerror or str(error)
        if problem != self.problem:
            _log.warning("waiting for %s: %s", self.path, problem)
        self.problem = problem
        self._retry_at = time.monotonic() + _RETRY_S
        self.close()


class Source(Program[Turn]):
    """A chain with a period gives its source turns. One with a `trigger` takes what its source pushes."""
    _warn_at = 0.0

    def wait(self, timeout: float | None = None) -> bool:
        """Attaches, and waits until a triggered chain wants this source's frames. False after `timeout` seconds.

        Of a camera's hosts, that holds on one at a time. Call it now and then while no part comes, so that the source
        is back soon after its agent has restarted."""
        end = time.monotonic() + (1e9 if timeout is None else timeout)
        self.next(0)
        while not (page := self._page()) or page.served_until_us <= now_us():
            if time.monotonic() >= end:
                return False
            self.next(min(0.005, max(0, end - time.monotonic())))
        return True

    @property
    def pace_kbps(self) -> int:
        """As a turn's, for a triggered source."""
        page = self._page()
        return page.pace_kbps if page else 0

    def push(self, data: Any, taken_us: int | None = None, tag: bytes = b"", recipe: str | None = None) -> bool:
        """Sends a copy of one part's frame, which may be any buffer. With None, the sinks hear `failed` for that part.

        The deadline counts from `taken_us`, or from this call. `recipe` names one of the spec's `recipes`.
        Returns whether the sinks will hear of it, which they do not if the chain does not run here. Nor do they after a
        ValueError, for a tag, a recipe, a time or a size that the chain cannot have."""
        taken_us = now_us() if taken_us is None else _sane(taken_us)
        if not isinstance(tag, (bytes, bytearray, memoryview)) or not isinstance(recipe, (str, type(None))):
            raise TypeError(f"a tag must be bytes and a recipe a str or None, not {tag!r} and {recipe!r}")
        tag, name = bytes(tag), (recipe or "").encode()
        if len(tag) > _TAG_BYTES:
            raise ValueError(f"the tag has {len(tag)} bytes; the limit is {_TAG_BYTES}")
        view = memoryview(b"" if data is None else data)
        uptake = _NO_SUCH_RECIPE
        if recipe is None or (0 < len(name) <= _RECIPE_BYTES and 0 not in name):
            record = functools.partial(_push_record, view.nbytes, taken_us, tag, name)
            uptake = self._push(view, record, _GAVE_UP if data is None else _MADE)
        if uptake == _NO_SUCH_RECIPE:
            raise ValueError(f"the chain has no recipe {recipe!r}")
        if uptake == _TOO_LARGE:
            raise ValueError(f"a frame of {view.nbytes} bytes is larger than the chain's `bytes`")
        if uptake != _IS_TAKEN and time.monotonic() >= self._warn_at:
            self._warn_at = time.monotonic() + _WARN_EVERY_S
            _log.warning("%s: %s", self.path, "no chain with a trigger runs here for this source"
                         if uptake == _NOT_RUNNING else "frames come faster than the chain's trigger allows")
        return uptake in (_IS_TAKEN, _BEYOND_RATE)

    def _page(self) -> _Page | None:
        return self._connection.page() if self._connection else None

    def _push(self, view: memoryview, record: Callable[[int], bytes], outcome: int) -> int:
        end = time.monotonic() + _PUSH_PATIENCE_S
        self.next(0)
        self._retry_at = 0
        while not self._page() and time.monotonic() < end:
            self.next(0.001)
            if not self._connection:
                return _NOT_RUNNING
        connection, page = self._connection, self._page()
        if not connection or not page:
            return _NOT_RUNNING
        try:
            if view.nbytes > page.room_bytes:
                page = self._ask(connection, page, record(_HAD_NOTHING), end)
                if view.nbytes > page.room_bytes:
                    return page.uptake or _TOO_MANY
            connection.memory[1][page.room_offset:page.room_offset + view.nbytes] = _flat(view)
            return self._ask(connection, page, record(outcome), end).uptake
        except OSError as error:
            self._give_up(error)
            return _NOT_RUNNING

    def _ask(self, connection: _Connection, before: _Page, record: bytes, end: float) -> _Page:
        """A turn that comes meanwhile fails, since its chain has no trigger."""
        connection.is_half_attached = True  # so after an error from a signal's handler, it attaches anew
        connection.socket.send(record, socket.MSG_NOSIGNAL)
        while time.monotonic() < end:
            if connection.has_record() or connection.wait(max(0, end - time.monotonic()) * 1000):
                connection.receive()
                connection.answer_the_rest()
            # The count is raised last, so the rest is read once more.
            if (connection.page() or before).answers != before.answers:
                connection.is_half_attached = False
                return connection.page() or before
        raise ConnectionError("the agent does not answer")


def _push_record(length: int, taken_us: int, tag: bytes, recipe: bytes, outcome: int) -> bytes:
    return _PUSH_RECORD.pack(_PUSH, outcome, length, taken_us, len(tag), tag, recipe)


class Group:
    """Any sources, stages and sinks that one thread serves. It is woken once for all that is due.

        for program, result in hollowmere.Group(hollowmere.sink(plc, chain) for plc, chain in loops):

    A result is ended when the next item is asked for. A turn may stay open while other members are served."""

    def __init__(self, programs: Iterable[Program[Any]] = ()):
        self._members: list[Program[Any]] = []
        self._due: collections.deque[int] = collections.deque()
        self._served: Program[Any] | None = None
        self._has_had_turn, self._habit = False, _Habit()
        self._epoll = select.epoll()
        self._by_socket: dict[int, _Connection] = {}
        self._board: _Board | None = None  # for the members at one agent; any others ring their own bells
        self._at_board: set[_Connection] = set()
        self._look_at_us = self._attach_at_us = self._next_to_attach = 0
        self._has_stage, self._unearned, self._earned_until_us = False, 0, 0
        _groups.add(self)
        for program in programs:
            self.add(program)

    def add(self, program: Program[Any]) -> None:
        """From now on it gets its turns only through the group."""
        if program._group or len(self._members) == _MOST_MEMBERS:
            raise ValueError("it is in a group already" if program._group else "the group is full")
        program.close()
        program._group = self
        self._members.append(program)
        self._has_stage |= program._is_stage
        self._attach_at_us = 0

    def close(self) -> None:
        """All members leave their agents. A later next() attaches them again."""
        for program in self._members:
            program.close()

    def __iter__(self) -> Iterator[tuple[Program[Any], Any]]:
        while True:
            if found := self._take(None, False):
                yield found[0], found[1][0]

    def next(self, timeout: float | None = None) -> tuple[Program[Any], Any] | None:
        """A member with its next turn or result, or None after `timeout` seconds."""
        found = self._take(timeout, False)
        return (found[0], found[1][0]) if found else None

    def next_batch(self, timeout: float | None = None) -> tuple[Program[Any], list[Any]] | None:
        return self._take(timeout, True)

    def _take(self, timeout: float | None, whole_batch: bool) -> tuple[Program[Any], list[Any]] | None:
        due, at_us, has_waited = self._due, _now_ns() // 1000, False
        if self._served:
            self._served._come_back(at_us)
            self._served = None
        if self._has_had_turn:
            self._has_had_turn = False
            self._habit.begin_wait(at_us)
        end_us = 1 << 62 if timeout is None else at_us + int(timeout * 1e6)
        while True:
            if at_us >= self._attach_at_us:
                self._attach_members(at_us)
            if at_us >= self._look_at_us:
                self._look(0)
            if not due and self._board:
                self._board.add_news(due, len(self._members))
                if not due and at_us < end_us and (self._habit.lingers() if self._has_stage else self._nap(end_us)):
                    at_us = now_us()
                    continue
                if not due:
                    self._board.ask_for_bell()
                    self._board.add_news(due, len(self._members))
            if due:
                # It stays first until its ring is empty, whatever is raised meanwhile.
                program = self._members[due[0]]
                connection = program._connection
                try:
                    if connection and (connection.has_record() if connection.shares_board else connection.wait(0)):
                        self._served = program
                        if connection.owed or not connection.shares_board or connection.is_half_attached:
                            program._come_back(at_us)
                        items = program._receive(connection, whole_batch, 0) if program._connection else None
                        if not connection.has_record():
                            due.popleft()
                        if items:
                            self._served = program if items[0].__class__ is Result else None
                            if program._is_stage or self._habit.soon_us:
                                self._habit.learn(at_us)
                                self._has_had_turn = program._is_stage
                            self._unearned += 1
                            return program, items
                    else:
                        due.popleft()
                except OSError as error:
                    program._give_up(error)
            elif has_waited and at_us >= end_us:
                return None
            else:
                has_waited = True
                self._look(max(0, min(end_us, self._attach_at_us) - at_us) / 1e6)
            at_us = now_us()

    def _nap(self, end_us: int) -> bool:
        """With thousands of turns a second, that spares the agent its bells."""
        at_us = now_us()
        earned_us = max(0, self._earned_until_us - at_us) + self._unearned * _NAP_EARNED_US
        self._unearned, self._earned_until_us = 0, at_us + min(earned_us, _MOST_EARNED_US)
        if earned_us <= _MOST_EARNED_US // 2 or end_us <= at_us + _NAP_US:
            return False
        time.sleep(_NAP_US / 1e6)
        return True

    def _attach_members(self, at_us: int) -> None:
        """A few at a time, so that the others' turns do not wait for it."""
        left = 4 if len(self._by_socket) < len(self._members) else 0
        for _ in range(len(self._members) if left else 0):
            member = self._next_to_attach = (self._next_to_attach + 1) % len(self._members)
            program = self._members[member]
            if program._connection and program._connection.socket.fileno() not in self._by_socket:
                program.close()  # an error has come while it connected
            if program._connection or at_us < program._retry_at * 1e6:
                continue
            try:
                connection = _Connection(program.path, program._attach, program._pin, self, member)
                program._connection = connection
                self._epoll.register(connection.socket, select.EPOLLIN)
                self._by_socket[connection.socket.fileno()] = connection
            except OSError as error:
                program._give_up(error)
            left -= 1
            if not left:
                self._attach_at_us = at_us + 2000
                return
        self._attach_at_us = at_us + int(_RETRY_S * 1e6)

    def _look(self, most_s: float) -> None:
        began_us = now_us()
        for file, events in self._epoll.poll(most_s, len(self._members) + 1):
            connection = self._by_socket.get(file)
            try:
                if connection and events & select.EPOLLHUP:
                    raise connection.drop_backlog()
                if connection and connection.shares_board:
                    connection.read_bell()
                elif connection:
                    self._due.append(connection.member)
            except OSError as error:
                assert connection
                self._members[connection.member]._give_up(error)
        self._look_at_us = began_us + _LOOK_EVERY_US

    def _forget(self, connection: _Connection) -> None:
        self._by_socket.pop(connection.socket.fileno(), None)
        self._at_board.discard(connection)
        if not self._at_board:
            self._board = None
        with contextlib.suppress(FileNotFoundError):
            self._epoll.unregister(connection.socket)


def _leave_to_parent() -> None:
    """A forked child neither answers for its parent nor keeps its name taken. It may attach for itself."""
    for group in _groups:
        group._epoll = select.epoll()
    for program in _programs:
        program.close()


_programs: weakref.WeakSet[Program[Any]] = weakref.WeakSet()
_groups: weakref.WeakSet[Group] = weakref.WeakSet()
os.register_at_fork(after_in_child=_leave_to_parent)


def source(device: str, chain: str, directory: str | os.PathLike[str] | None = None) -> Source:
    """`directory` is the cluster's. By default it uses $HOLLOWMERE_SOCKET, $HOLLOWMERE_DIR or the packaged agent."""
    return Source(Turn, _SOURCE, device, chain, directory)


def stage(node: str, program: str, directory: str | os.PathLike[str] | None = None,
          pin: _Pin = contextlib.nullcontext) -> Program[Turn]:
    """`pin` gets the memory in which all inputs will lie, and gives a context manager.

    That is entered at each attaching, before the program counts as ready, and left when it leaves the agent."""
    return Program(Turn, _STAGE, node, program, directory, pin)


def sink(device: str, chain: str, directory: str | os.PathLike[str] | None = None,
         watch_path: bool = False) -> Program[Result]:
    """With `watch_path`, a triggered chain's sink also gets a word without a tag about four times a second, while no
    part comes. Its cause is `nothing` if the path works, `absent` if the source has gone, and otherwise why not."""
    return Program(Result, _SINK, device, chain, directory, watches_path=watch_path)
