"""One edit removes a server in use, and gives a second host to a PLC that keeps a state. `plant --make-room --dry-run`
says that it breaks no grant. The real one moves a chain, and is then refused. The control leaves the PLC alone."""
from lib import CONTROL, Cluster, hosted_cell, line, main, nodes_of


def layout(edges, spared=None):
    result = hosted_cell(edges)
    for node in result["nodes"]:
        if "host" in node and node["id"] != spared:
            node["host"] = ["edge-1"]
    return result


def test(root):
    c = Cluster(root).up(layout(3), "--agents", 3)
    c.models(["v1"], ["edge-2"])
    c.ends("a")
    c.put(line("a", stage={"state_bytes": 64, "on": ["edge-2"]}))
    c.cli("cordon", "edge-2")
    c.put(line("b", None, 2, stage={"on": ["edge-2", "edge-3"]}))
    c.cli("uncordon", "edge-2")
    words = ["plant", "-f", c.file(layout(2, None if CONTROL else "plc-1")), "--make-room"]
    dry, real = c.cli(*words, "--dry-run"), c.cli(*words)
    return (
        dry.returncode == 1 and real.returncode == 3,
        f"the dry run exits with {dry.returncode}, the real one {real.returncode}; b: {nodes_of(c.chain('b'))}",
    )


main(test)
