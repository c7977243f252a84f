"""A stage that answers with a digest of its input, and misbehaves in one way once a file exists.

usage: unruly.py NODE WAY FILE
"""
import contextlib
import hashlib
import logging
import mmap
import os
import socket
import sys
import time

import hollowmere

node, way, cue = sys.argv[1:]
program = hollowmere.stage(node, way)
logging.disable()
files = []


def keep_files(*arguments, receive=socket.recv_fds):
    received = receive(*arguments)
    files[:] = map(os.dup, received[1])
    return received


def damage_memory():
    """Raises if the kernel allows any of it."""
    for file in files:
        for attempt in (lambda: os.ftruncate(file, 0), lambda: os.ftruncate(file, 1 << 40),
                        lambda: os.pwrite(file, b"rubbish", 0), lambda: mmap.mmap(file, 4096)):
            with contextlib.suppress(PermissionError):
                attempt()
                raise AssertionError("the memory is not sealed")


def has_seen_others():
    return any(bytes(memory[:1 << 20]).count(b"<calm>") for memory in program._connection.memory)


socket.recv_fds = keep_files
for turn in program:
    digest = hashlib.sha256(turn.input).digest()
    if way == "calm" or not os.path.exists(cue):
        turn.send(digest)
    elif way == "overruns":
        time.sleep(max(0, turn.finish_by_us - hollowmere.now_us()) / 1e6 + 0.2)
        turn.send(b"stale")
    elif way == "spins":
        os.nice(19)
        while os.path.exists(cue):
            pass
    elif way == "shouts":
        turn.done(1 << 40)
    elif way == "babbles":
        with contextlib.suppress(OSError):
            while True:
                program._connection.socket.send(os.urandom(24))
    elif way == "pries":
        damage_memory()
        turn.send(b"seen") if has_seen_others() else turn.fail()
    elif way == "dies":
        os._exit(1)
