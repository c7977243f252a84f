"""Twenty clients each add 1,000 chains with wait=running, and their model takes a minute to load. Every 50 ms the
thread that applies the log searches all ended changes for each waiting put. Reads then take seconds, and so does the
repair of one chain (P6, P9). With --control the clients do not wait."""
import threading
import time

from lib import CONTROL, Cluster, iso, run, small_plant, spec, within


EDGES, CLIENTS = 200, 20


def job(n):
    cell = n % EDGES + 1
    stage = {"wcet_us": 100, "out_bytes": 50, "on": [f"edge-{cell}"], "program": "model", "startup_us": 60000000}
    return {"op": "put", "chain": spec(f"c{n}", source=f"cam-{cell}", sink=f"cam-{cell}", bytes=100, stages=[stage])}


def main():
    with Cluster(small_plant(edges=EDGES + 2, lanes=4, cams=EDGES), traffic=0) as c:

        def nodes_of(one):
            return [hop["node"] for grant in one.get("grants", [])[:1] for hop in grant["hops"] if "node" in hop]

        victim = nodes_of(
            c.run(
                spec(
                    "bystander", stages=[{"wcet_us": 100, "out_bytes": 50, "on": [f"edge-{EDGES + n}" for n in (1, 2)]}]
                )
            )
        )
        path = "/v1/changeovers" + "?wait=running" * (not CONTROL)
        for client in range(CLIENTS):
            body = {"changes": [job(1000 * client + n) for n in range(1000)]}
            threading.Thread(
                target=c.call, args=(client % 3, "POST", path, body), kwargs={"timeout": 100}, daemon=True
            ).start()
            time.sleep(0.4)
        time.sleep(25)
        began = time.monotonic()
        c.get("/v1/chains/bystander")
        read, failed_at = time.monotonic() - began, time.time()
        c.agents[0].tell({"op": "silence", "nodes": victim})

        def outcome():
            body = c.get("/v1/chains/bystander")
            return (
                body.get("state") == "revoked" or body.get("state") == "running" and nodes_of(body) != victim
            ) and body

        status = within(40, outcome)
        if not status:
            return True, f"a read took {read:.2f} s, and the chain on the failed node was not repaired within 40 s"
        late = status["changed"]["at"] > iso(failed_at + 2)
        return (
            late,
            (
                f"a read took {read:.2f} s; a node failed at {iso(failed_at)}, and its chain was {status['state']} at"
                f" {status['changed']['at']}"
            ),
        )


run(main)
