"""Small rings of passive switches, and a test case that builds them as beds."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "e2e"))

import harness  # noqa: E402
from bed import Bed  # noqa: E402

QUEUE_BYTES = 128_000


def linux_burst(mbps, mtu=1500):
    """The least `other_bytes` of a link on a Linux machine: 200 us, or two full frames."""
    return max(25 * mbps, 2 * (mtu + 42))


def ring(switches, ends, mbps=100, **fields):
    """Trunk rN joins sw-N to the next switch. `ends` gives the other nodes, each with the number of its switch.

    Such a node's link is to-NODE. The links are slow, so that one core can overload them.
    """
    cable = {"mbps": mbps, "delay_us": 20, "reservable": 0.9, "other_bytes": linux_burst(mbps)}
    nodes = [{"id": f"sw-{n}", "kind": "switch", "passive": True, "buffer_bytes": 16 * QUEUE_BYTES,
              "port_buffer_bytes": QUEUE_BYTES} for n in range(1, switches + 1)]
    links = [{"id": f"r{n}", "a": f"sw-{n}", "b": f"sw-{n % switches + 1}", **cable} for n in range(1, switches + 1)]
    for number, (node, switch) in enumerate(ends, 11):
        nodes.append(node)
        links.append({"id": f"to-{node['id']}", "a": f"sw-{switch}", "b": node["id"], "b_port": "eth1",
                      "address": f"198.18.0.{number}/24", **cable,
                      **({"mac": f"02:00:00:00:00:{number}"} if "host" in node else {})})
    return {"name": "ring", "cycle_us": 100_000, "slot_us": 500, "nodes": nodes, "links": links, **fields}


SMALL_CLASS = {"small_dscp": 48, "small_pcp": 6}


def edge(number, **fields):
    return {"id": f"edge-{number}", "kind": "edge", "lanes": 2, **fields}


def three_servers():
    """Each switch has a server. The first also has two cameras without agents."""
    cameras = [({"id": f"cam-{n}", "kind": "device", "host": ["edge-1", "edge-2"]}, 1) for n in (1, 2)]
    return ring(3, [(edge(n), n) for n in (1, 2, 3)] + cameras)


def two_classes():
    """The same, but the second camera is a sensor in the small class."""
    plant = three_servers() | SMALL_CLASS
    plant["nodes"][-1]["class"] = "small"
    return plant


class BedTest(harness.TestCase):
    def build(self, plant, **options):
        try:
            return self.enterContext(Bed(self.write("plant.json", plant), harness.BINARY, **options))
        except PermissionError as refusal:
            self.skipTest(f"this user may not make network namespaces: {refusal}")
