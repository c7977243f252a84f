"""Stand-ins with which a test decides what a program is given when, and which of a sink's packets are lost."""
import contextlib
import ctypes
import mmap
import os
import socket
import struct
import threading

import harness
import hollowmere

SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
ANNOUNCEMENT = 1 << 16  # its place in the output memory
# The ids of OPC UA's messages, as they are sent.
READ_ANSWER, WRITE_REQUEST, WRITE_ANSWER = b"\x01\x00\x7a\x02", b"\x01\x00\xa1\x02", b"\x01\x00\xa4\x02"
SESSION_ANSWER = b"\x01\x00\xd0\x01"


def record(kind, **fields):
    blank = hollowmere._record_in(b"")
    return hollowmere._AGENT_RECORD.pack(*blank._replace(kind=kind, **fields))


def deafen(listening):
    """The kernel drops all packets for that socket."""
    accept_nothing = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    listening.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(accept_nothing)))


class Agent(contextlib.ExitStack):
    """An agent's socket for one program. Each result's payload is its frame's number, unless another is given."""

    def __init__(self, path):
        super().__init__()
        self.listener = self.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
        self.listener.bind(str(path))
        self.listener.listen()
        self.listener.settimeout(harness.PATIENCE_S)
        self.memory = [os.memfd_create("frames", os.MFD_ALLOW_SEALING) for _ in range(2)]
        for file in self.memory:
            self.callback(os.close, file)
            os.ftruncate(file, ANNOUNCEMENT + 8)
        self.output = self.enter_context(mmap.mmap(self.memory[1], 0))
        self.output_capacity = 0

    def announce_turns(self, first_us):
        struct.pack_into("q", self.output, ANNOUNCEMENT, first_us)

    def welcome(self):
        self.program = self.enter_context(self.listener.accept()[0])
        self.program.settimeout(harness.PATIENCE_S)
        self.program.recv(1000)
        socket.send_fds(self.program, [record(hollowmere._ATTACHED, output_offset=ANNOUNCEMENT, output_capacity=8)],
                        self.memory)
        self.program.recv(1000)

    def set_lease(self, until_us):
        """For all results. Until the first call they have none, as from an agent of release 0.5.0."""
        self.output_capacity = 16
        struct.pack_into("q", self.output, 8, until_us)

    def give(self, frame, release_us, period_us, deadline_us, cause=0, payload=None):
        os.pwrite(self.memory[0], struct.pack("<q", payload or frame), 8 * frame)
        self.program.send(record(hollowmere._RESULT, cause=cause, number=frame, instance=frame * period_us,
                                 release_us=release_us, finish_by_us=release_us + deadline_us, period_us=period_us,
                                 input_offset=8 * frame, input_length=0 if cause else 8,
                                 output_capacity=self.output_capacity))

    def give_one_and_go(self, cause):
        """In the background. A sink that has lost its agent in this way writes `lost` every 100 ms."""
        def serve():
            with contextlib.suppress(OSError):
                self.welcome()
                self.give(1, hollowmere.now_us(), 30_000, 30_000, cause)
                self.program.recv(1000)
                self.listener.close()
                self.program.close()
        threading.Thread(target=serve, daemon=True).start()

    def take_turn(self, release_us, period_us, finish_by_us, pace_kbps=0, meanwhile=lambda: None):
        """Returns the source's outcome."""
        self.program.send(record(hollowmere._TURN, release_us=release_us, finish_by_us=finish_by_us,
                                 period_us=period_us, output_capacity=1 << 16, pace_kbps=pace_kbps))
        meanwhile()
        return hollowmere._ANSWER_HEAD.unpack_from(self.program.recv(1000))[1]

    def await_answers(self, count):
        """The sink answers a result when it has done with it."""
        for _ in range(count):
            assert self.program.recv(1000), "the sink has ended"


class Cable(contextlib.ExitStack):
    """A relay to the fake PLC. While it is out, the kernel drops the sink's packets, so TCP sends them again later."""

    def __init__(self):
        super().__init__()
        self.listener = self.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.callback(self.listener.shutdown, socket.SHUT_RDWR)
        self.url = f"opc.tcp://127.0.0.1:{self.listener.getsockname()[1]}"
        self.before_request = self.before_answer = lambda data: None
        self.is_out, self.is_in = threading.Event(), threading.Event()
        self.is_in.set()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                self.near = near = self.enter_context(self.listener.accept()[0])
                self.is_in.wait(harness.PATIENCE_S)
                far = self.enter_context(socket.create_connection(("127.0.0.1", 4840)))
                for ends in (near, far, lambda request: self.before_request(request)), \
                        (far, near, lambda answer: self.before_answer(answer)):
                    threading.Thread(target=self.relay, args=ends, daemon=True).start()

    @staticmethod
    def relay(origin, target, watch):
        with contextlib.suppress(OSError):
            while data := origin.recv(65536):
                watch(data)
                target.sendall(data)

    def pull_at(self, kind, after=0):
        """After so many others, the next answer of that kind is the last thing to pass."""
        passing = iter(range(after))

        def pull(answer):
            if kind in answer and not self.is_out.is_set() and next(passing, None) is None:
                self.pulled, self.pulled_at_us = self.near, hollowmere.now_us()
                deafen(self.pulled)
                self.is_in.clear()
                self.is_out.set()
        self.is_out.clear()
        self.before_answer = pull

    def plug_in(self):
        self.pulled.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        self.is_in.set()
