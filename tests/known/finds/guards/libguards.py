"""On top of lib.py: tokens, memory, passive plants, and a stand-in that uses an agent's own credentials."""
import collections
import hashlib
import hmac
import http.client
import json
import os
import secrets
import signal
import socket
import ssl
import struct
import threading

from lib import need


def call_as(cluster, token, method, path, body=None, at=0, timeout=15, headers=None):
    link = cluster.connect(at, timeout)
    try:
        data = body if body is None or isinstance(body, bytes) else json.dumps(body, separators=(",", ":"))
        link.request(method, path, data, {"Authorization": "Bearer " + token, **(headers or {})})
        answer = link.getresponse()
        text = answer.read()
        return answer.status, json.loads(text) if text[:1] == b"{" else {"text": text}
    except (OSError, http.client.HTTPException) as error:
        return 0, {"reason": type(error).__name__}
    finally:
        link.close()


def new_token(cluster, name, role):
    secret = "hm_" + secrets.token_hex(24)
    code, answer = cluster.call(
        "PUT", "/v1/tokens/" + name, {"role": role, "sha256": hashlib.sha256(secret.encode()).hexdigest()}
    )
    need(code == 200, answer)
    return secret


def pid_of(process):
    return process.child.pid if process.child else process.entry["pid"]


def memory_mb(process, field="VmRSS"):
    try:
        return next(
            int(row.split()[1]) >> 10 for row in open(f"/proc/{pid_of(process)}/status") if row.startswith(field)
        )
    except (OSError, StopIteration):
        return 0


def cpu_seconds(process):
    fields = open(f"/proc/{pid_of(process)}/stat").read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class MemoryWatch:
    """Notes the peak of a process, and kills it at the cap, so that the machine is safe."""

    def __init__(self, process, cap_mb):
        self.peak, self.killed = 0, False

        def watch():
            while not process.exited(0.01):
                self.peak = max(self.peak, memory_mb(process))
                if self.peak > cap_mb:
                    self.killed = True
                    process.send(signal.SIGKILL)

        threading.Thread(target=watch, daemon=True).start()


def option_of(process, name):
    argv = process.entry["argv"]
    return argv[argv.index(name) + 1]


def varint(number):
    return bytes([number & 127 | 128]) + varint(number >> 7) if number > 127 else bytes([number])


def signed(number):
    return number << 1 if number >= 0 else (-number << 1) - 1


def unsigned(number):
    return -(number + 1 >> 1) if number & 1 else number >> 1


def message(*fields):
    return b"".join(
        (
            varint(tag << 3) + varint(value)
            if isinstance(value, int)
            else varint(tag << 3 | 2) + varint(len(value)) + value
        )
        for tag, value in fields
    )


def read_varint(data, at):
    number = shift = 0
    while True:
        number, shift, at = number | (data[at] & 127) << shift, shift + 7, at + 1
        if data[at - 1] < 128:
            return number, at


def fields_of(data):
    found, at = collections.defaultdict(list), 0
    while at < len(data):
        head, at = read_varint(data, at)
        if head & 7 == 1:
            value, at = data[at:at + 8], at + 8
        else:
            value, at = read_varint(data, at)
            if head & 7 == 2:
                value, at = data[at:at + value], at + value
        found[head >> 3].append(value)
    return found


(
    HELLO,
    HEARTBEAT,
    SUBSCRIBE,
    UNSUBSCRIBE,
    STARTED,
    TALLIES,
    TIMINGS,
    CONFIRMED,
    CHECKED,
    VACATED,
    MISSES,
    TESTIMONY,
) = range(12)
REJECTED, ACK, WELCOME, SLICE, TABLE, ASK_MISSES = 0, 1, 2, 3, 4, 16
CONTACT = b"127.0.0.1:0 0 " + b"B" * 42 + b"A"


class StandIn:
    """One session at one controller of our own cluster, with the credentials of the agent of `node`."""

    def __init__(self, cluster, node, at=0, address=CONTACT, boot=4711, hello=True, port=None, nodes=None):
        folder = option_of(cluster.agent(node), "--credentials")
        host, own_port = cluster.info["members"].split(",")[at].split(":")
        plain = socket.create_connection((host, port or int(own_port)), timeout=20)
        ours = b"HMR\x04\x00\x01\x00" + os.urandom(15)
        plain.sendall(ours)
        theirs = plain.recv(22, socket.MSG_WAITALL)
        context = ssl.create_default_context(cafile=folder + "/ca.pem")
        context.load_cert_chain(folder + "/cert.pem", folder + "/key.pem")
        self.link = context.wrap_socket(plain, server_hostname="127.0.0.1")
        self.link.sendall(
            hmac.digest(open(folder + "/secret", "rb").read().strip(), b"dialer " + ours + theirs, "sha256")
        )
        need(len(self.link.recv(32)) == 32, "no proof came back")
        self.unread, self.closed = b"", False
        if hello:
            names = [(2, name.encode()) for name in ([node] if nodes is None else nodes)]
            self.send(HELLO, message((1, 4), *names, (3, address), (4, boot), (9, 1000)))

    def send(self, kind, body):
        self.send_frame(varint(kind) + varint(len(body)) + body)

    def send_frame(self, frame):
        try:
            self.link.settimeout(20)
            for start in range(0, len(frame), 1 << 24):
                part = frame[start:start + (1 << 24)]
                self.link.sendall(struct.pack("<I", len(part) | (start + len(part) < len(frame)) << 30) + part)
        except OSError:
            self.closed = True

    def read(self, seconds=0.05):
        """The messages that have come, as (kind, body)."""
        try:
            self.link.settimeout(seconds)
            more = self.link.recv(1 << 20)
            self.closed |= not more
            self.unread += more
        except TimeoutError:
            pass
        except OSError:
            self.closed = True
        found = []
        while len(self.unread) >= 4 and len(self.unread) >= 4 + (
            size := (head := struct.unpack("<I", self.unread[:4])[0]) & (1 << 30) - 1
        ):
            frame, self.unread, at = self.unread[4:4 + size], self.unread[4 + size:], 0
            while at < size and not head >> 31:
                kind, at = read_varint(frame, at)
                length, at = read_varint(frame, at)
                found.append((kind, frame[at:at + length]))
                at += length
        return found
