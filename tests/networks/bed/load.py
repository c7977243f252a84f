"""The bed's foreign load. The bed starts this in one of its namespaces. Each kind ends by itself."""
import contextlib
import os
import socket
import sys
import time

PORT = 9000
UDP_SEGMENT, SO_SNDBUFFORCE = 103, 32
PAYLOAD_BYTES, WIRE_BYTES = 1472, 1542
PATIENCE_S = 120
LONGEST_AWAKE_S = 3600
PROBE_EVERY_S = 0.0005


def flood(address: str, mbps: str, seconds: str, dscp: str) -> None:
    sender = socket.socket(type=socket.SOCK_DGRAM)
    sender.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, int(dscp) << 2)
    # A packet that waits in a virtual switch still counts against its sender's socket.
    sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 16 << 20)
    sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, PAYLOAD_BYTES)
    train = 40 if float(mbps) > 300 else 8  # packets in one call
    packets, gap = bytes(train * PAYLOAD_BYTES), train * WIRE_BYTES * 8e-6 / float(mbps)
    due = time.monotonic()
    end = due + float(seconds)
    while (now := time.monotonic()) < end:
        due = max(due, now - 0.02) + gap
        sender.sendto(packets, (address, PORT))
        time.sleep(max(0.0, due - time.monotonic()))


def send_file(address: str, megabytes: str) -> None:
    end = time.monotonic() + PATIENCE_S
    while time.monotonic() < end:
        with contextlib.suppress(ConnectionRefusedError), socket.create_connection((address, PORT), PATIENCE_S) as peer:
            megabyte = bytes(1_000_000)
            for _ in range(int(megabytes)):
                peer.sendall(megabyte)
            return
        time.sleep(0.02)


def receive_file(address: str, megabytes: str) -> None:
    socket.setdefaulttimeout(PATIENCE_S)
    end, received = time.monotonic() + PATIENCE_S, 0
    with socket.create_server((address, PORT)) as server, server.accept()[0] as peer:
        while time.monotonic() < end and (part := peer.recv(1 << 20)):
            received += len(part)
    sys.exit(received != int(megabytes) * 1_000_000)


def keep_awake(core: str) -> None:
    """Takes only the time in which that core would sleep, and ends with the process that started it."""
    os.sched_setaffinity(0, {int(core)})
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    parent, end = os.getppid(), time.monotonic() + LONGEST_AWAKE_S
    while os.getppid() == parent and time.monotonic() < end:
        os.sched_yield()


def log_stalls(core: str) -> None:
    """It outranks every process, so only the hypervisor or the kernel can make it wake late."""
    os.sched_setaffinity(0, {int(core)})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(99))
    parent, end = os.getppid(), time.monotonic() + LONGEST_AWAKE_S
    while os.getppid() == parent and (slept := time.monotonic()) < end:
        time.sleep(PROBE_EVERY_S)
        if (woke := time.monotonic()) > slept + 2 * PROBE_EVERY_S:
            os.write(1, f"{core} {(slept + PROBE_EVERY_S) * 1e6:.0f} {woke * 1e6:.0f}\n".encode())


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
