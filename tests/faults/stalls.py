"""Measures how long the machine keeps processes waiting for a core. A fault that stops one does not count."""
import threading
from pathlib import Path

LOOK_EVERY_S = 0.02


class StallMeter:
    def __init__(self, processes):
        self.longest_s = 0
        self._processes, self._done = processes, threading.Event()
        self._thread = threading.Thread(target=self._watch)

    def _watch(self):
        waited = {}
        while not self._done.wait(LOOK_EVERY_S):
            for pid in (process.pid for process in self._processes):
                try:
                    total = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
                except (OSError, IndexError):
                    continue
                self.longest_s = max(self.longest_s, total - waited.get(pid, total))
                waited[pid] = total

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._done.set()
        self._thread.join()
