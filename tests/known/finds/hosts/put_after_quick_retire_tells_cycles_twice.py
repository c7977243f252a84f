#!/usr/bin/env python3
"""A PLC has two hosts. Its chain is put and retired before its first frame, once through each host, and is put a
third time. The first host then tells the PLC again of cycles that the second has told of, and out of order. There
is no fault. Promise 8, and "only one host serves a device in any cycle". --control retires only after frames have
come."""
import time

import lib


def test():
    hosts = ["edge-1", "edge-2"]
    with lib.Cluster(lib.passive_cell({"cam-1": ["edge-3"], "plc-1": hosts}, 4), "--agents", "4") as c:
        c.models(["v1"], ["edge-4"])
        c.start("source", "cam-1", "weld", "edge-3")
        sinks = {host: c.start("sink", "plc-1", "weld", host) for host in hosts}
        time.sleep(2)
        for turn, closed in enumerate(["edge-1", "edge-2", "edge-2"]):
            for action, nodes in (("uncordon", hosts), ("cordon", [closed])):
                lib.need(c.call("POST", "/v1/maintenance", {"action": action, "nodes": nodes})[0] == 200, action)
            c.run(lib.line("weld", on=["edge-4"], deadline_us=300000), "?wait=running" if lib.CONTROL else "")
            time.sleep(0.04)
            if turn < 2:
                lib.need(c.call("DELETE", "/v1/chains/weld")[0] == 200, "no retire")
            time.sleep(1.4)
        first, second = ({r["i"] // 100000: r["cause"] or "good" for r in one.records()} for one in sinks.values())
        both = [(cycle, first[cycle], second[cycle]) for cycle in first if cycle in second]
        lib.need(sinks["edge-1"].good(), "the chain does not run in the end")
        return bool(both), f"{len(both)} cycles were told by both hosts: {both}"


lib.main(test)
