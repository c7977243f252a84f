"""An agent has got a second node since the backup. It runs on after the restore, and the cluster is healthy. At the
next planned stop it exits with 2 instead of starting, and the chain on its first node is revoked. The control takes
that node out with `plant -f` instead of a restore."""
import time

from lib import CONTROL, Cluster, cell, line, main, need


def planned_stop(c, agent):
    c.stop(*c.controllers)
    c.stop(agent)
    c.start(agent, *c.controllers)
    c.ready(seconds=5)
    time.sleep(4)


def test(root):
    c = Cluster(root).up(cell(1), "--agents", 2)
    c.put(line("a", None, stage={"on": ["edge-1"]}))
    backup, agent = c.backup(), c.agent("edge-1")
    need(c.cli("plant", "-f", c.file(cell(2))).returncode == 0, "plant")
    agent["argv"].insert(agent["argv"].index("--nodes") + 1, "edge-2")
    planned_stop(c, agent)
    need(c.cli("plant", "-f", c.file(cell(1))).returncode == 0, "plant") if CONTROL else c.restore(backup)
    time.sleep(2)
    need(c.chain("a")["state"] == "running", "the chain does not run")
    before = c.attention()
    planned_stop(c, agent)
    code = agent["child"].poll()
    return code is not None, f"attention before: {before}; agent's exit code {code}; a is {c.chain('a').get('state')}"


main(test)
