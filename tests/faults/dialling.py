"""Which controllers an agent is trying, as the kernel sees it.

With TLS it keeps a spare connection to each, so the order of its tries cannot be seen.
"""
import os
import time
from contextlib import suppress
from pathlib import Path

# Enough for an agent that waits for each of five controllers in turn.
ROUND_S = 3


def dialled(agent):
    """The indexes of the controllers to which it has a connection, answered or not. It must never have restarted."""
    argv, process = agent.entry["argv"], Path(f"/proc/{agent.entry['pid']}")
    ports = [int(address.rpartition(":")[2]) for address in argv[argv.index("--controllers") + 1].split(",")]
    opened = set()
    for descriptor in (process / "fd").iterdir():
        with suppress(FileNotFoundError):
            opened.add(os.readlink(descriptor))
    rows = [line.split() for line in (process / "net/tcp").read_text().splitlines()[1:]]
    remote_ports = {int(row[2].rpartition(":")[2], 16) for row in rows if f"socket:[{row[9]}]" in opened}
    return [index for index, port in enumerate(ports) if port in remote_ports]


def order_of_tries(agent, count):
    """Watches an agent that no controller answers. Those that it does not try come last."""
    tried, deadline = [], time.monotonic() + ROUND_S
    while len(set(tried)) < count and time.monotonic() < deadline:
        tried += dialled(agent)
        time.sleep(0.02)
    return list(dict.fromkeys([*tried, *range(count)]))


def from_its_own(cluster, node, order):
    """The same round, beginning with the controller that the node's agent follows now."""
    agents = cluster.ask(0, "/v1/cluster").body["agents"]
    own = next(agent.get("controller") for agent in agents if agent["node"] == node)
    first = order.index(own) if own in order else 0
    return order[first:] + order[:first]
