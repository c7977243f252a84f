"""A chain's only node fails while its changeover loads a new model on another node. Its old spec is revoked, and the
new one's room is listed under `reserved`. `verify` then exits with 1 on the cluster's own ledger: "is revoked, but
still has a grant" (I19). With --control no node fails."""
import time

from lib import CONTROL, Cluster, need, run, small_plant, spec


def job(name, on, **more):
    return spec(name, stages=[{"wcet_us": 1000, "out_bytes": 100, "on": [on], **more}])


def main():
    with Cluster(small_plant()) as c:
        c.run(job("a", "edge-1")), c.run(job("b", "edge-2"))
        changes = [{"op": "put", "chain": job(name, "edge-2", program="v2", startup_us=30000000)} for name in "ab"]
        status, body = c.call(0, "POST", "/v1/changeovers", {"atomic": True, "changes": changes})
        need(status == 200, body)
        if not CONTROL:
            c.agents[0].tell({"op": "silence", "nodes": ["edge-1"]})
        time.sleep(3)
        done = c.cli("verify", c.write("now.json", c.get("/v1/plant")), c.write("ledger.json", c.get("/v1/ledger")))
        return (
            done.returncode != 0,
            (
                f"the chain is {c.get('/v1/chains/a')['state']}, and verify exits with {done.returncode}:"
                f" {done.stdout[:100]}"
            ),
        )


run(main)
