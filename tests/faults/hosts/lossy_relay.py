"""Loses and delays the real packets that this machine sends to another, by routing them through a TUN device."""
import fcntl
import heapq
import os
import random
import select
import socket
import struct
import subprocess
import threading
import time
from contextlib import contextmanager

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
DEVICE = "impair0"


def ip(*arguments):
    return subprocess.run(["ip", *arguments], check=True, capture_output=True, text=True).stdout


class Relay:
    def __init__(self, own_address, any_peer):
        self._own = own_address
        self._rules = {}
        route = ip("route", "get", any_peer).split()
        wire = route[route.index("dev") + 1]
        self._tun = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self._tun, TUNSETIFF, struct.pack("16sH", DEVICE.encode(), IFF_TUN_NO_PI))
        ip("link", "set", DEVICE, "up", "txqueuelen", "10000")
        # Bound to the real device, so that what passes is not routed into the relay again.
        self._out = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        self._out.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, wire.encode())
        threading.Thread(target=self._run, daemon=True).start()

    @contextmanager
    def impair(self, targets, loss, delay_s):
        """A target is an address, and a port or None for all."""
        self._rules = {target: (loss, delay_s) for target in targets}
        addresses = {address for address, _ in targets}
        for address in addresses:
            ip("route", "add", address, "dev", DEVICE, "src", self._own)
        try:
            yield
        finally:
            self._rules = {}
            for address in addresses:
                ip("route", "del", address, "dev", DEVICE)

    def _run(self):
        held = []
        while True:
            if select.select([self._tun], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
                packet = os.read(self._tun, 65536)
                if packet[0] == 0x45:
                    address, port = socket.inet_ntoa(packet[16:20]), int.from_bytes(packet[22:24], "big")
                    loss, delay = self._rules.get((address, port)) or self._rules.get((address, None)) or (0, 0)
                    if random.random() >= loss:
                        heapq.heappush(held, (time.monotonic() + delay, packet))
            while held and held[0][0] <= time.monotonic():
                packet = heapq.heappop(held)[1]
                self._out.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))
