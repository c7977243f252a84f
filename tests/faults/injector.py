"""Draws faults from a seed, does them to a local cluster, and records when each was in force.

Controllers and agents each get their own series of scenes, side by side. A scene ends with all its faults undone.
Only a minority's disks are ever bad at once: that is what the promises assume.
"""
import json
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import arena
from checker.record import now
from endpoint import wait_for

RECOVERY_S = 60


class Stage:
    """What one series of scenes works with."""

    def __init__(self, cluster, record, seed):
        self.cluster, self.record, self.rng = cluster, record, random.Random(seed)

    @contextmanager
    def in_force(self, how, controllers=(), nodes=(), links=(), begun=None, **more):
        """On a busy host the cluster can answer a fault in the plant before its maker runs again. So its two seconds
        count from `begun`, just before it was caused."""
        start = now()
        try:
            yield
        finally:
            self.record.add("fault", how=how, controllers=list(controllers), nodes=list(nodes), links=list(links),
                            begun=begun if begun and not controllers else start, start=start, end=now(), **more)

    def hold(self, shortest=0.05, longest=1.5):
        time.sleep(self.rng.uniform(shortest, longest))

    def require_alive(self, process):
        if process.has_exited():
            self.record.add("trouble", at=now(), message=f"{process.name} had stopped by itself at {now():.3f}")
            process.end()
            process.start()

    @contextmanager
    def stopped(self, how, process, **target):
        """`pause` is silent. Any other `how` ends the process, and starts it again afterwards."""
        self.require_alive(process)
        begun = now()
        if how == "pause":
            process.send(signal.SIGSTOP)
        else:
            process.end(signal.SIGTERM if how == "stop" else signal.SIGKILL)
        with self.in_force(how, begun=begun, **target):
            yield
        if how == "pause":
            process.send(signal.SIGCONT)
        else:
            process.start()

    @contextmanager
    def told(self, node, command, how, noted=None, **target):
        """A fault that the node's agent simulates. `noted` goes only into the record."""
        agent = self.cluster.agent_of(node)
        if not wait_for(lambda: json.loads(agent.ask('{"op": "status"}'))["serving"], RECOVERY_S):
            raise RuntimeError(f"{agent.name} had no table {RECOVERY_S} s after its restart")
        begun = now()
        agent.command(json.dumps(command))
        with self.in_force(how, begun=begun, **target, **noted or {}):
            yield
        agent.command(json.dumps({"op": "restore", **target}))

    def play(self, stop):
        """Goes through the scenes in a new order each time round, so that a short run has many kinds."""
        while not stop.is_set():
            for scene in self.rng.sample(self.scenes(), len(self.scenes())):
                if stop.is_set():
                    break
                scene()
                self.recover()


class ControllerStage(Stage):
    def __init__(self, cluster, record, seed):
        super().__init__(cluster, record, seed)
        self.everyone = list(range(len(cluster.controllers)))
        self.minority = len(self.everyone) // 2

    def scenes(self):
        return [self.lose_leader, self.lose_leader, self.lose_followers, self.lose_majority, self.lose_all,
                self.cut_off_leader, self.cut_partly, self.flap, self.old_disk, self.empty_disk, self.damaged_disk,
                self.forget_a_vote]

    def recover(self):
        def all_work():
            for process in self.cluster.controllers:
                self.require_alive(process)
            return not self.cluster.idle_controllers()

        if not wait_for(all_work, RECOVERY_S):
            raise RuntimeError(f"controllers {self.cluster.idle_controllers()} were not back in {RECOVERY_S} s")
        self.hold(0.1, 1)

    def cast(self):
        """Every controller: the leader first, then the others in any order."""
        shuffled, leader = self.rng.sample(self.everyone, len(self.everyone)), self.cluster.leader()
        return sorted(shuffled, key=lambda index: index != leader)

    def down(self, index, how=None):
        how = how or self.rng.choice(["kill", "kill", "pause", "pause", "cut", "stop"])
        if how == "cut":
            return self.cut("cut", [index], ["cut"])
        return self.stopped(how, self.cluster.controllers[index], controllers=[index])

    @contextmanager
    def cut(self, how, members, commands):
        for index in members:
            for command in commands:
                self.cluster.controllers[index].command(command)
        with self.in_force(how, members):
            yield
        for index in members:
            self.cluster.controllers[index].command("restore")

    def lose(self, members, how=None, longest=1.5):
        with ExitStack() as faults:
            for index in members:
                faults.enter_context(self.down(index, how))
            self.hold(longest=longest)

    def lose_leader(self):
        self.lose(self.cast()[:self.rng.randint(1, self.minority)], longest=3)

    def lose_followers(self):
        self.lose(self.cast()[-self.minority:], longest=3)

    def lose_majority(self):
        self.lose(self.rng.sample(self.everyone, self.minority + 1))

    def lose_all(self):
        self.lose(self.cast(), self.rng.choice(["kill", "kill", "pause"]), longest=3)

    def cut_off_leader(self):
        cast = self.cast()
        with self.cut("cut", cast[:self.minority], [f"cut peer {other}" for other in cast[self.minority:]]):
            self.hold(0.5, 2.5)

    def cut_partly(self):
        index, *others = self.cast()[self.rng.randrange(2):]
        commands = self.rng.choice([[f"cut peer {others[0]}"], ["cut agents"], [f"cut to {other}" for other in others],
                                    [f"cut from {other}" for other in others]])
        with self.cut("partial cut", [index], commands):
            self.hold(0.5, 2.5)

    def flap(self):
        """Crashes again while it boots and catches up."""
        index = self.rng.choice(self.everyone)
        for _ in range(3):
            self.lose([index], "kill", longest=0.1)
            self.hold(0, 0.2)

    def disk(self, index):
        return Path(self.cluster.controllers[index].entry["data_dir"])

    def save_disk(self, index):
        saved = self.cluster.folder / "old-disk"
        with self.down(index, "kill"):
            shutil.copytree(self.disk(index), saved)
        self.recover()
        return saved

    def replace_disk(self, index, saved=None):
        shutil.rmtree(self.disk(index))
        if saved:
            saved.rename(self.disk(index))
        else:
            self.disk(index).mkdir(mode=0o700)

    def old_disk(self):
        index = self.cast()[self.rng.randrange(2)]
        saved = self.save_disk(index)
        with self.down(index, "old disk"):
            self.replace_disk(index, saved)

    def empty_disk(self):
        index = self.cast()[self.rng.randrange(2)]
        with self.down(index, "empty disk"):
            self.replace_disk(index)

    def damaged_disk(self):
        index = self.cast()[self.rng.randrange(2)]
        rng = random.Random(self.rng.random())  # What is on the disk must not steer the scenes that follow.
        with self.down(index, "damaged disk"):
            files = sorted(path for path in self.disk(index).rglob("*") if path.is_file() and path.stat().st_size)
            notes = self.disk(index) / "notes"  # It is ignored if damaged, so it must not spare the other files.
            damage(rng.choice([path for path in files if path.name != notes.name]), rng)
            if notes in files and rng.random() < 0.5:
                damage(notes, rng)

    def forget_a_vote(self):
        """A bare majority commits, and one of it loses its disk. With those who missed it, it must not decide."""
        leader, forgetful, *others = self.cast()
        behind, witnesses = others[:self.minority], [leader, *others[self.minority:]]
        saved = self.save_disk(forgetful) if self.rng.random() < 0.5 else None
        with ExitStack() as witnesses_away:
            with self.cut("cut", behind, ["cut peers"]):
                self.hold(0.7, 1.2)
                for index in witnesses:
                    witnesses_away.enter_context(self.down(index, self.rng.choice(["kill", "pause"])))
                with self.down(forgetful, "old disk" if saved else "empty disk"):
                    self.replace_disk(forgetful, saved)
            self.hold(1, 2)


def damage(path, rng):
    data = bytearray(path.read_bytes())
    at = rng.randrange(len(data))
    match rng.choice(["bits", "block", "tail", "file"]):
        case "bits":
            for _ in range(20):
                data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
        case "block":
            data[at:at + 4096] = bytes(len(data[at:at + 4096]))
        case "tail":
            del data[at:]
        case "file":
            return path.unlink()
    path.write_bytes(data)


class AgentStage(Stage):
    def scenes(self):
        return [self.lose_node, self.lose_node, self.lose_two_nodes, self.lose_rack, self.false_alarm, self.lose_link,
                self.skew_clock, self.lose_management, self.lose_racers_node]

    def recover(self):
        self.hold(0.5, 2)
        for process in self.cluster.agents:
            self.require_alive(process)

    def lose(self, nodes, shortest=2.2, longest=3):
        with ExitStack() as faults:
            for node in nodes:
                how = self.rng.choice(["kill", "pause"])
                faults.enter_context(self.stopped(how, self.cluster.agent_of(node), nodes=[node]))
            self.hold(shortest, longest)

    def lose_node(self):
        self.lose([self.rng.choice(arena.SPARES)])

    def lose_two_nodes(self):
        self.lose(self.rng.sample(arena.SPARES + arena.RACKS[:1], 2))

    def lose_rack(self):
        self.lose([self.rng.choice(arena.RACKS)])

    def lose_racers_node(self):
        """Revocations then race with the clients' puts and retires of the same chains."""
        self.lose([self.rng.choice(["west", "busy"])], shortest=0.5)

    def false_alarm(self):
        self.lose([self.rng.choice(arena.SPARES + arena.RACKS)], 0.01, 1.2)

    def tell(self, node, command, how, **target):
        with self.told(node, command, how, **target):
            self.hold(2.2, 3)

    def lose_link(self):
        node = self.rng.choice(arena.SPARES)
        links = [f"{node}.{self.rng.choice(arena.RACKS)}"]
        self.tell(node, {"op": "silence", "links": links}, "silent link", links=links)

    def skew_clock(self):
        node = self.rng.choice(arena.SPARES)
        offset_us = self.rng.choice([5000, 500, 3])
        self.tell(node, {"op": "skew", "nodes": [node], "offset_us": self.rng.choice([-1, 1]) * offset_us}, "skew",
                  nodes=[node])

    def lose_management(self):
        """Its neighbours still hear it, so it is healthy and its chains must not notice."""
        node = self.rng.choice([*arena.SAFE, "east", "east"])
        self.tell(node, {"op": "cut"}, "management cut", noted={"deaf_nodes": [node]})


def mixed_stages(cluster, record, seed):
    return [ControllerStage(cluster, record, f"{seed}/controllers"), AgentStage(cluster, record, f"{seed}/agents")]


def inject(stages, record, seconds):
    stop = threading.Event()
    with ThreadPoolExecutor(len(stages)) as threads:
        plays = [threads.submit(stage.play, stop) for stage in stages]
        try:
            time.sleep(seconds)
        finally:
            stop.set()
    for play in plays:
        if failure := play.exception():
            record.add("trouble", at=now(), message=repr(failure))
