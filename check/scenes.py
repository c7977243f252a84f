"""Draws a run's faults from its seed, beforehand, so that each machine can cause its share by itself.

A fault has an `act` and the `processes` that it is done to, or the `flows` that it impairs. `nodes` and `links` are the
parts that it touches, and `hard` says that they surely carry nothing.
"""
import random
from typing import Any

from tape import Json

HOLD_S = 3.2
SCENE_S = 7.0
SIGNALS = ["edge", "edge", "switch", "two_edges", "edge_and_leader", "edge_alone", "leader", "wipe", "no_quorum",
           "all_restart", "blink", "wall_clock"]
NETWORK = ["cable", "one_way", "lossy", "faint_loss", "faint_delay", "slow", "deaf", "cut_leader", "bad_management"]
MIXES = {"all": SIGNALS + NETWORK + ["steady_clock"], "signals": SIGNALS, "network": NETWORK,
         "programs": ["program", "program", "program", "edge", "switch", "cable", "edge_alone", "leader", "no_quorum",
                      "all_restart", "wall_clock", "deaf", "calm"]}


class Playwright:
    def __init__(self, setup: Json, seed: int):
        self.chance = random.Random(seed)
        self.setup = setup
        self.processes: Json = setup["processes"]
        self.controllers = [name for name, p in self.processes.items() if p["role"] == "controller"]
        self.agents = [name for name, p in self.processes.items() if p["role"] == "agent"]
        self.host = {node: name for name in self.agents for node in self.processes[name]["nodes"]}
        self.edges = {node["id"] for node in setup["plant"]["nodes"] if node["kind"] == "edge"}
        self.faults: list[Json] = []
        self.now, self.scene = 0.0, ""

    def add(self, act: str, processes: list[str], after: float = 0, hold: float = HOLD_S, **more: Any) -> None:
        nodes = [node for name in processes for node in self.processes[name].get("nodes", [])]
        self.faults.append({"id": len(self.faults), "scene": self.scene, "act": act, "processes": processes,
                            "at": self.now + after, "hold": hold, "nodes": nodes, "links": [], "hard": True, **more})

    def pick(self, edge: bool, count: int = 1) -> list[str]:
        return self.chance.sample([name for name in self.agents
                                   if edge == bool(self.edges & set(self.processes[name]["nodes"]))], count)

    def flow(self, sender: str, receiver: str) -> Json:
        return {"from": self.processes[sender]["machine"], "to": self.processes[receiver]["machine"],
                "ports": self.processes[receiver]["ports"]}

    def impair_link(self, both_ways: bool, **more: Any) -> None:
        """Packets do not tell which process sent them, so only a link that is alone in its flows will do."""
        by_flow: dict[str, list[Json]] = {}
        ends = [(link, self.host[link["a"]], self.host[link["b"]]) for link in self.setup["plant"]["links"]
                if link["a"] in self.host and link["b"] in self.host]
        for link, a, b in ends:
            for flow in (self.flow(a, b), self.flow(b, a)):
                by_flow.setdefault(str(flow), []).append(link)
        link, a, b = self.chance.choice([
            (link, a, b) for link, a, b in ends if self.processes[a]["machine"] != self.processes[b]["machine"]
            and len(by_flow[str(self.flow(a, b))]) == len(by_flow[str(self.flow(b, a))]) == 1])
        flows = [self.flow(a, b), self.flow(b, a)]
        self.add("impair", [], links=[link["id"]], flows=flows if both_ways else [self.chance.choice(flows)], **more)

    def management(self, agents: list[str]) -> list[Json]:
        """What the agents send to the controllers. Without it, TCP soon stops in the other direction too."""
        return [self.flow(agent, controller) for agent in agents for controller in self.controllers]

    def play(self, scene: str) -> None:
        chance, self.scene = self.chance, scene
        stop = chance.choice(["kill", "pause"])
        if scene in ("edge", "switch", "two_edges"):
            self.add(stop, self.pick(scene != "switch", 2 if scene == "two_edges" else 1))
        elif scene == "edge_and_leader":
            self.add(stop, self.pick(True), after=0.3)
            self.add(chance.choice(["kill", "pause"]), self.controllers, after=chance.uniform(0, 1.2), leader=True)
        elif scene == "edge_alone":
            self.add("pause", self.controllers, hold=2.5)
            self.add(stop, self.pick(chance.random() < 0.7), after=0.7, hold=4.2)
            self.now += 2
        elif scene == "leader":
            self.add(stop, self.controllers, leader=True)
        elif scene == "wipe":
            self.add("kill", [chance.choice(self.controllers)], hold=1, wipe=True)
        elif scene == "no_quorum":
            self.add("pause", chance.sample(self.controllers, len(self.controllers) // 2 + 1))
        elif scene == "all_restart":
            self.add("kill", self.controllers, hold=2)
        elif scene == "blink":
            self.add(stop, [chance.choice(self.agents)], hold=chance.choice([0.06, 0.15, 0.4, 0.85, 1.0]))
        elif scene == "wall_clock":
            self.add("clock", chance.sample(self.controllers, 2) + chance.sample(self.agents, 2), nodes=[],
                     hard=False, wall_s=chance.choice([-20, 3600, 86400 * 3]))
        elif scene == "steady_clock":
            self.add("clock", [chance.choice(self.agents)], hard=False, steady_s=chance.choice([0.02, 0.5, 600]))
        elif scene in ("cable", "one_way"):
            self.impair_link(scene == "cable", loss=1)
        elif scene == "lossy":
            self.impair_link(True, loss=chance.choice([0.2, 0.4]), hard=False, hold=4)
        elif scene in ("faint_loss", "faint_delay"):
            self.impair_link(True, hard=False, hold=12, loss=0.01 * (scene == "faint_loss"),
                             delay_s=0.028 * (scene == "faint_delay"))
            # Simulated frames bear it, so it excuses no miss. Real ones do not, and get some seconds to leave the link.
            self.faults[-1]["faint"], self.faults[-1]["links"] = self.faults[-1]["links"], []
            self.now += 9
        elif scene == "slow":
            self.impair_link(True, delay_s=chance.choice([0.12, 0.2, 0.4]), hard=False, hold=4)
        elif scene == "deaf":
            self.add("impair", [], flows=self.management([chance.choice(self.agents)]), loss=1, hard=False)
        elif scene == "bad_management":
            self.add("impair", [], flows=self.management(self.agents), loss=0.03, delay_s=0.02, hard=False)
        elif scene == "cut_leader":
            for name in self.controllers:
                others = [other for other in self.controllers if other != name]
                self.add("impair", [name], leader=True, loss=1, flows=[
                    {**self.flow(name, other), "ports": None} for other in others])
        elif scene == "program":
            name = chance.choice([name for name, p in self.processes.items() if p["role"] == "program"])
            self.add(stop, [name], hard=False, nodes=[self.processes[name]["node"]])
        elif scene == "roll":
            for name in self.controllers + self.agents:
                self.add("upgrade", [name], hold=0)
                self.now += 4
        elif scene != "calm":
            raise ValueError(f"there is no scene {scene}")
        self.now += SCENE_S


def draw_faults(setup: Json, seed: int, mix: str, count: int) -> tuple[list[Json], float]:
    """`mix` is one of MIXES, which is shuffled, or scenes with commas, which are played in order and in a loop."""
    playwright = Playwright(setup, seed)
    scenes = playwright.chance.sample(MIXES[mix], len(MIXES[mix])) if mix in MIXES else mix.split(",")
    for i in range(count or len(scenes)):
        playwright.play(scenes[i % len(scenes)])
    return playwright.faults, playwright.now
