#!/usr/bin/env python3
"""A chain is retired while a timed change waits for it. Its status then has the timed spec, which never ran, in place
of its own. A put with wait=running that was waiting for the chain is answered with that other request's spec too. A4,
A6, P10. --control sets no timed change."""
import threading
import time

import lib


def test():
    with lib.Cluster(lib.cell(1, lanes=2)) as c:
        c.models(["v1", "v2"], ["edge-1"])
        answers = []  # no camera is attached, so the put waits
        waiter = threading.Thread(target=lambda: answers.append(c.put(lib.line("weld", "v1"), "?wait=running")[1]))
        waiter.start()
        lib.need(lib.within(5, lambda: c.get("weld").get("state") == "admitted"), answers)
        if not lib.CONTROL:
            code, got = c.call(
                "POST",
                "/v1/changeovers",
                {"at": lib.iso(time.time() + 3600), "changes": [{"op": "put", "chain": lib.line("weld", "v2")}]},
            )
            lib.need(code == 200, got)
        before, after = c.get("weld"), c.call("DELETE", "/v1/chains/weld")[1]
        waiter.join()
        seen = [lib.model_of(s) for s in (before, after, answers[0])]
        return seen != [
            "v1"
        ] * 3, "the status had {} before the retire and {} after it; the waiting put of v1 was answered with {}".format(
            *seen
        )


lib.main(test)
