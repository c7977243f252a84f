"""Stands between an agent and the datagrams that its neighbours send it, so that a test can make it deaf."""
import socket
import threading


class Relay:
    def __init__(self, agent):
        """Restarts the agent, which then tells its neighbours of the relay's address in place of its own."""
        argv = agent.entry["argv"]
        host, port = argv[argv.index("--listen") + 1].split(":")
        self.is_open = True
        self._agent, self._target = agent, (host, int(port))
        self._closing = threading.Event()
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((host, 0))
        self._socket.settimeout(0.1)
        self._thread = threading.Thread(target=self._pass_on)
        self._thread.start()
        self._restart([*argv, "--advertise", f"{host}:{self._socket.getsockname()[1]}"])

    def _restart(self, argv):
        self._agent.end()
        self._agent.entry["argv"] = argv
        self._agent.start()

    def _pass_on(self):
        while not self._closing.is_set():
            try:
                datagram = self._socket.recv(65536)
            except TimeoutError:
                continue
            if self.is_open:
                self._socket.sendto(datagram, self._target)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._restart(self._agent.entry["argv"][:-2])
        self._closing.set()
        self._thread.join()
        self._socket.close()
