"""A switch with an agent dies, and its chain is retired. A passive switch takes its place, so the camera is now hosted,
and the chain is put again. It waits for ever for the camera to confirm: a cancelled change stays `aborting`, and
`retire` exits with 5. The control retires the chain before the switch dies."""
import signal
import time

from lib import CONTROL, Cluster, brief, cell, hosted_cell, line, main, need


def test(root):
    c = Cluster(root).up(cell(2), "--agents", 3)
    c.models(["v1", "v2", "bad"], ["edge-1", "edge-2"])
    ends = c.ends("a")
    c.put(line("a"))
    if CONTROL:
        need(c.cli("retire", "a").returncode == 0, "retire")
    c.stop(c.agent("sw-1"), how=signal.SIGKILL)
    time.sleep(2)
    if not CONTROL:
        need(c.cli("retire", "a").returncode == 0, "retire")
    for end in ends:
        end.mood = "end"
    need(c.cli("plant", "-f", c.file(hosted_cell(2))).returncode == 0, "plant")
    for host in ("edge-1", "edge-2"):
        c.program("source", "cam-1", "a", host=host)
        c.program("sink", "plc-1", "a", host=host)
    time.sleep(3)
    c.put(line("a"))
    change = c.put(line("a", "bad"), "")["change_id"]
    time.sleep(8)
    state = c.get(f"/v1/changes/{change}")["state"]
    put = c.call("PUT", "/v1/chains/a?wait=running", line("a", "v2"))
    heard = [p.heard(time.monotonic() - 3) for p in c.programs if p.role == "sink"]
    print(brief(c.chain("a")), "; the PLC heard in the last 3 s:", heard)
    waits = c.chain("a").get("unconfirmed")
    retire = c.cli("retire", "a", "--timeout", "3s").returncode
    return (
        bool(waits) and retire != 0,
        (
            f"unconfirmed {waits}; a failed trial is {state} after 8 s; the next put gets "
            f"{put[0]} {put[1].get('reason', '')}; retire exits with {retire}"
        ),
    )


main(test)
