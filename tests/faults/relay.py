"""Stands between an agent and the datagrams that its neighbours send it, and loses or delays them as a test says."""
import collections
import random
import socket
import threading
import time


class Relay:
    def __init__(self, agent):
        """Restarts the agent, which then tells its neighbours of the relay's address in place of its own."""
        argv = agent.entry["argv"]
        host, port = argv[argv.index("--listen") + 1].split(":")
        self.loss = self.delay_s = 0
        self._agent, self._target = agent, (host, int(port))
        self._closing = threading.Event()
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((host, 0))
        self._socket.settimeout(0.002)
        self._thread = threading.Thread(target=self._pass_on)
        self._thread.start()
        self._restart([*argv, "--advertise", f"{host}:{self._socket.getsockname()[1]}"])

    def _restart(self, argv):
        self._agent.end()
        self._agent.entry["argv"] = argv
        self._agent.start()

    def _pass_on(self):
        held, rng = collections.deque(), random.Random(1)
        while not self._closing.is_set():
            while held and held[0][0] <= time.monotonic():
                self._socket.sendto(held.popleft()[1], self._target)
            try:
                datagram = self._socket.recv(65536)
            except TimeoutError:
                continue
            if rng.random() >= self.loss:
                held.append((time.monotonic() + self.delay_s, datagram))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._restart(self._agent.entry["argv"][:-2])
        self._closing.set()
        self._thread.join()
        self._socket.close()
