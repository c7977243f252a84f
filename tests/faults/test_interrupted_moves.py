"""While a move cannot be completed, both of its grants carry frames. Each period must still count once."""
import json
import time
from contextlib import contextmanager

import arena
from test_manual import ManualTest, job

# Between a move's admission and its first release, so that a fault can come in between.
STARTUP_S = 1
# A short one shows little: a sink can take back its latest cycles.
OUTAGE_S = 4
# The chains' phases differ, so a report can fall between their cycles: once at the start, and once at the end.
REPORTING_SLACK = 2
THIRD_SOURCE = {"id": "eye", "kind": "device"}
THIRD_SOURCES_LINK = {"id": "eye.rack-a", "a": "eye", "b": "rack-a", "mbps": 1000}
MOVES = {"in-phase": {}, "later": {"release_us": 6000}, "other-sink": {"sink": "cam-1"}}


def steady(node, startup_s=0, **changes):
    """Its source's agent is west, and its sink's is east. No jitter makes it miss, which would hold back its count."""
    spec = job(node, release_us=1000) | {"source": "cam-0", "sink": "plc-0", "deadline_us": 60000, **changes}
    spec["stages"][0]["startup_us"] = int(startup_s * 1e6)
    return spec


class CountingTest(ManualTest):
    def setUp(self):
        plant = arena.plant(backbone_mbps=1000)
        del plant["links"][0]["jitter"]
        plant["nodes"].append(THIRD_SOURCE)
        plant["links"].append(THIRD_SOURCES_LINK)
        self.expect(200, "PUT", "/v1/plant", plant)
        self.names = {kind: f"{self._testMethodName[:60]}-{kind}" for kind in ["still", *MOVES]}
        for name in self.names.values():
            self.run_chain(name, steady("safe-1"))

    def cycles_ahead(self):
        for name in self.names.values():
            self.until(lambda: len(self.get(name)["grants"]) == 1)
        return dict(zip(MOVES, self.cycles_ahead_of(*self.names.values())))

    def move(self, node="safe-2", apart_s=0, **changes):
        """Gives the time of the first release."""
        first_release = time.monotonic() + STARTUP_S
        for number, (kind, move) in enumerate(MOVES.items()):
            self.put(self.names[kind], steady(node, STARTUP_S + number * apart_s, **move, **changes))
        return first_release

    @contextmanager
    def counted_once(self):
        before = self.cycles_ahead()
        yield
        gains = {kind: ahead - before[kind] for kind, ahead in self.cycles_ahead().items()}
        self.assertEqual({kind: gain for kind, gain in gains.items() if abs(gain) > REPORTING_SLACK}, {})
        for kind in MOVES:
            self.assert_lost_nothing(self.names[kind])

    @contextmanager
    def no_quorum(self, just_before):
        """For a moment the leader still hears the source, so the move's start gets into its log and no further."""
        cluster = self.expect(200, "GET", "/v1/cluster")
        leader, sources = cluster["leader"], next(one for one in cluster["agents"] if one["node"] == "west")
        near, far = sorted(set(range(3)) - {leader}, key=lambda index: index != sources["controller"])
        time.sleep(max(0, just_before - 0.03 - time.monotonic()))
        self.cluster.controllers[far].command("cut peers")
        self.cluster.controllers[near].command(f"cut from {leader}")
        try:
            yield
        finally:
            # Of these two only the old leader has the longest log, so its entry is committed.
            self.cluster.controllers[near].command("restore")
            self.until(lambda: self.cluster.ask(near, "/v1/chains/never").code == 404)
            self.cluster.controllers[far].command("restore")
            self.until(lambda: not self.cluster.idle_controllers())

    @contextmanager
    def cut_off(self, *nodes):
        for node in nodes:
            self.cluster.agent_of(node).command(json.dumps({"op": "cut"}))
        try:
            yield
        finally:
            for node in nodes:
                self.cluster.agent_of(node).command(json.dumps({"op": "restore"}))
            self.until(lambda: self.expect(200, "GET", "/v1/cluster")["ready"])


class InterruptedMoves(CountingTest):
    def test_the_controllers_lose_their_quorum_just_before_the_first_release(self):
        with self.counted_once():
            with self.no_quorum(just_before=self.move()):
                time.sleep(OUTAGE_S)

    def test_only_the_new_source_has_a_controller(self):
        with self.counted_once():
            self.move(apart_s=0.07, source="eye")
            time.sleep(STARTUP_S / 4)
            with self.cut_off("west", "east"):
                time.sleep(OUTAGE_S)
