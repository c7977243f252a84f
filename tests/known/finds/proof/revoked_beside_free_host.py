"""A camera and a PLC each name the same three hosts, and their chain's deadline needs both on one of them. That host
dies. The chain is revoked, though an idle host could carry it, as a put that brings its own grant then shows. With
--control the devices name only two hosts, and the chain is repaired."""
import time

import lib


def test():
    def plant(*hosts):
        made = lib.passive(
            ["sw-1~sw-2", "cam-1~sw-1", "plc-1~sw-2", "edge-0~sw-1", "edge-0~sw-2", "edge-1~sw-1", "edge-2~sw-2"],
            {"cam-1": list(hosts), "plc-1": list(hosts)},
        )
        made["jitter"]["server"] = {"table": [[200, 0.01], [2000, 0]]}
        for edge in ("edge-0", "edge-1", "edge-2"):
            lib.part(made, edge)["stall"] = "server"
        return made

    spec = lib.line("inspect", None, wcet_us=2000, bytes=60000, deadline_us=6000)
    grants = lib.schedule(plant("edge-1"), spec)[1]["chains"][0]["grants"]
    with lib.Cluster(plant("edge-0", "edge-1", *([] if lib.CONTROL else ["edge-2"]))) as c:
        lib.need(lib.nodes_of(c.run(spec)) == ["edge-0"], "it does not start on edge-0")
        c.agent("edge-0").kill()
        time.sleep(3)
        status, given = c.get("inspect"), None
        if status["state"] == "revoked":
            given = c.call("POST", "/v1/changeovers", {"changes": [{"op": "put", "chain": spec, "grants": grants}]})[1][
                "results"
            ][0].get("state")
        return given is not None, f"{lib.brief(status)}: {status.get('message')}; a put with a grant on edge-1: {given}"


lib.main(test)
