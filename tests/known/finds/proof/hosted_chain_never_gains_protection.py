"""A chain with `edge` protection and a hosted camera and PLC runs on the only GPU server. A second GPU server is added.
The chain neither gets a fallback nor says `protection_missing`, `verify` fails the cluster's own ledger, and when
another chain has filled the new server the first one's death revokes it. With --control the devices have agents of
their own."""
import time

import lib


def test():
    hosts = {} if lib.CONTROL else {"cam-1": ["edge-io"], "plc-1": ["edge-io"]}

    def with_servers(*gpus):
        plant = lib.passive([f"{n}~sw-1" for n in ("cam-1", "plc-1", "edge-io", "edge-spare", *gpus)], hosts)
        for gpu in gpus:
            lib.part(plant, gpu)["labels"] = ["gpu"]
        return plant

    spec = lib.line("inspect", None, wcet_us=4000, deadline_us=60000, protection="edge", priority=9)
    spec["stages"][0]["needs"] = ["gpu"]
    larger = with_servers("edge-1", "edge-2")
    lib.need(lib.schedule(larger, spec)[1]["chains"][0]["fallbacks"], "a fresh put gets no fallback")
    with lib.Cluster(with_servers("edge-1")) as c:
        c.run(spec)
        lib.need(c.call("PUT", "/v1/plant", larger)[0] == 200, "the server is not added")
        lib.need(
            c.cli("up", "--dir", c.dir).returncode == 0 and lib.within(10, lambda: c.condition("edge-2") == "healthy"),
            "no agent on edge-2",
        )
        lib.within(10, lambda: c.get("inspect").get("fallbacks") and not c.get("inspect").get("protection_missing"))
        status = c.get("inspect")
        verdict = c.cli("verify", c.file(larger), c.file(c.call("GET", "/v1/ledger")[1])).returncode
        attention = c.attention()
        filler = c.put(lib.line("filler", None, wcet_us=19000, on=["edge-2"], priority=0))[0]
        c.agent("edge-1").kill()
        time.sleep(3)
        return (
            not status.get("fallbacks") and not status.get("protection_missing"),
            (
                f"with the second server it has {len(status['fallbacks'])} fallbacks, protection_missing is"
                f" {status.get('protection_missing')}, attention {attention}, verify exits with {verdict}; a chain that"
                f" fills that server got {filler}; after the death of edge-1, {lib.brief(c.get('inspect'))}"
            ),
        )


lib.main(test)
