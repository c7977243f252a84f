"""The plant gets another cycle_us. A chain that names no period keeps its old one, and its status now says so, but at
the same revision: a watcher gets no event, and If-None-Match gets 304 for a body that has changed (L4). With --control
the plant only gets a description."""
from lib import CONTROL, Cluster, need, run, small_plant, spec


def main():
    plant = {**small_plant(), "hyperperiod_us": 100000}
    with Cluster(plant, controllers=1) as c:
        c.run(spec("line"))
        before = c.get("/v1/chains/line")
        status, body = c.call(
            0, "PUT", "/v1/plant", {**plant, **({"description": "new"} if CONTROL else {"cycle_us": 20000})}
        )
        need(status == 200, body)
        after = c.get("/v1/chains/line")
        cached = c.call(0, "GET", "/v1/chains/line", headers={"If-None-Match": f'"{before["revision"]}"'})[0]
        return (
            after != before and after["revision"] == before["revision"],
            (
                f"revision {before['revision']} had period_us {before['spec'].get('period_us')}, and then revision"
                f" {after['revision']} had {after['spec'].get('period_us')}; If-None-Match got {cached}"
            ),
        )


run(main)
