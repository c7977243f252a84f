"""Draws a run's faults from its seed, beforehand, so that each machine can cause its share by itself.

A fault has an `act` and the `processes` that it is done to, or the `flows` that it impairs.
`how` is its kind in the record.
"""
import random

HOLD_S = 3.2
SCENE_S = 7.0
SIGNALS = ["edge", "edge", "switch", "two_edges", "edge_and_leader", "edge_alone", "leader", "wipe", "no_quorum",
           "all_restart", "blink", "restart", "wall_clock"]
NETWORK = ["cable", "one_way", "lossy", "faint_loss", "faint_delay", "slow", "deaf", "cut_leader", "bad_management"]
MIXES = {"all": SIGNALS + NETWORK + ["steady_clock"], "signals": SIGNALS, "network": NETWORK,
         "programs": ["program", "program", "program", "sick_stage", "sick_stage", "edge", "switch", "cable",
                      "edge_alone", "edge_and_leader", "program_and_leader", "no_quorum", "all_restart", "blink",
                      "restart", "wall_clock", "deaf", "calm"]}


class Playwright:
    def __init__(self, setup, seed):
        self.chance = random.Random(seed)
        self.setup = setup
        self.processes = setup["processes"]
        self.controllers = [name for name, p in self.processes.items() if p["kind"] == "controller"]
        self.agents = [name for name, p in self.processes.items() if p["kind"] == "agent"]
        self.host = {node: name for name in self.agents for node in self.processes[name]["nodes"]}
        self.edges = {node["id"] for node in setup["plant"]["nodes"] if node["kind"] == "edge"}
        self.faults = []
        self.now, self.number = 0.0, 0

    def add(self, act, processes, after=0, hold=HOLD_S, **more):
        self.faults.append({"number": self.number, "act": act, "how": act, "processes": processes,
                            "at": self.now + after, "hold": hold, **more})

    def program(self, roles=("source", "stage", "sink")):
        role = self.chance.choice(roles)
        return [self.chance.choice([name for name, p in self.processes.items()
                                    if p.get("program", {}).get("role") == role])]

    def pick(self, edge, count=1):
        return self.chance.sample([name for name in self.agents
                                   if edge == bool(self.edges & set(self.processes[name]["nodes"]))], count)

    def flow(self, sender, receiver):
        return {"from": self.processes[sender]["machine"], "to": self.processes[receiver]["machine"],
                "ports": self.processes[receiver]["ports"]}

    def impair_link(self, both_ways, **more):
        """Packets do not tell which process sent them, so only a link that is alone in its flows will do."""
        by_flow = {}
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

    def management(self, agents):
        """What the agents send to the controllers. Without it, TCP soon stops in the other direction too."""
        return [self.flow(agent, controller) for agent in agents for controller in self.controllers]

    def play(self, scene):
        chance, self.number = self.chance, self.number + 1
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
            self.add("kill", [chance.choice(self.controllers)], hold=1, wipe=True, how="empty disk")
        elif scene == "no_quorum":
            self.add("pause", chance.sample(self.controllers, len(self.controllers) // 2 + 1))
        elif scene == "all_restart":
            self.add("kill", self.controllers, hold=2)
        elif scene == "blink":
            self.add(stop, [chance.choice(self.agents)], hold=chance.choice([0.06, 0.15, 0.4, 0.85, 1.0]))
        elif scene == "restart":
            self.add("kill", self.pick(chance.random() < 0.7), hold=0)
        elif scene == "wall_clock":
            self.add("clock", chance.sample(self.controllers, 2) + chance.sample(self.agents, 2), how="wall clock",
                     wall_s=chance.choice([-20, 3600, 86400 * 3]))
        elif scene == "steady_clock":
            self.add("clock", [chance.choice(self.agents)], how="clock step", steady_s=chance.choice([0.02, 0.5, 600]))
        elif scene in ("cable", "one_way"):
            self.impair_link(scene == "cable", loss=1, how="cut" if scene == "cable" else "one way")
        elif scene == "lossy":
            self.impair_link(True, loss=chance.choice([0.2, 0.4]), how="bad link", hold=4)
        elif scene in ("faint_loss", "faint_delay"):
            self.impair_link(True, how="faint", hold=12, loss=0.01 * (scene == "faint_loss"),
                             delay_s=0.028 * (scene == "faint_delay"))
            # Simulated frames bear it, so it excuses no miss. Real ones do not, and get some seconds to leave the link.
            self.faults[-1]["faint_links"], self.faults[-1]["links"] = self.faults[-1]["links"], []
            self.now += 9
        elif scene == "slow":
            self.impair_link(True, delay_s=chance.choice([0.12, 0.2, 0.4]), how="bad link", hold=4)
        elif scene == "deaf":
            agent = chance.choice(self.agents)
            # Packets do not tell which process sent them, so the agent's whole machine is cut off.
            deaf = [node for node, name in self.host.items()
                    if self.processes[name]["machine"] == self.processes[agent]["machine"]]
            self.add("impair", [], flows=self.management([agent]), loss=1, how="management cut", deaf_nodes=deaf)
        elif scene == "bad_management":
            self.add("impair", [], flows=self.management(self.agents), loss=0.03, delay_s=0.02, how="management loss")
        elif scene == "cut_leader":
            for name in self.controllers:
                others = [other for other in self.controllers if other != name]
                self.add("impair", [name], leader=True, loss=1, how="cut", flows=[
                    {**self.flow(name, other), "ports": None} for other in others])
        elif scene in ("program", "program_and_leader"):
            self.add(stop, self.program(), after=0.3)
            if scene != "program":
                self.add(chance.choice(["kill", "pause"]), self.controllers, after=chance.uniform(0, 1.2), leader=True)
        elif scene == "sick_stage":
            self.add(chance.choice(["fail", "slow"]), self.program(["stage"]))
        elif scene == "roll":
            for name in self.controllers + self.agents:
                self.add("upgrade", [name], hold=0, how="stop")
                self.now += 4
        elif scene != "calm":
            raise ValueError(f"there is no scene {scene}")
        self.now += SCENE_S


def draw_faults(setup, seed, mix, count):
    """`mix` is one of MIXES, which is shuffled, or scenes with commas, which are played in order and in a loop."""
    playwright = Playwright(setup, seed)
    scenes = playwright.chance.sample(MIXES[mix], len(MIXES[mix])) if mix in MIXES else mix.split(",")
    for i in range(count or len(scenes)):
        playwright.play(scenes[i % len(scenes)])
    return {"faults": playwright.faults, "seconds": playwright.now}
