#!/usr/bin/env python3
"""An atomic changeover with wait=running fails its trial and is aborted, yet its answer is 200 with no `reason`. A
single put of the same spec gets 409 no_result. A client that goes by the status code takes the changeover for made. A6,
A17, P10. --control sends the single put instead."""
import lib


def test():
    with lib.Cluster(lib.cell(jitter=15000)) as c:
        c.models(["v1", "bad"], ["edge-1"])
        c.ends("weld")
        c.run(lib.line("weld"))
        broken = lib.line("weld", "bad")
        code, got = (
            c.put(broken, "?wait=running")
            if lib.CONTROL
            else c.call(
                "POST", "/v1/changeovers?wait=running", {"atomic": True, "changes": [{"op": "put", "chain": broken}]}
            )
        )
        lib.need(
            lib.within(5, lambda: c.call("GET", f"/v1/changes/{got.get('change_id')}")[1].get("state") == "aborted"),
            f"it is not aborted: {code} {got}",
        )
        return (
            code == 200,
            (
                f"change {got['change_id']} is aborted and weld has {lib.model_of(c.get('weld'))}; the answer was"
                f" {code}, with the reason {got.get('reason')}"
            ),
        )


lib.main(test)
