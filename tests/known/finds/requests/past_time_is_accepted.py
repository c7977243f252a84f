#!/usr/bin/env python3
"""With a hyperperiod of 4 s, a changeover that is set for a second ago is often accepted and made, in place of
`too_late` (C15). --control has a hyperperiod of 0.1 s."""
import time

import lib


def main():
    with lib.Cluster({**lib.cell(), "hyperperiod_us": 100000 if lib.CONTROL else 4000000}) as c:
        answers = []
        for n in range(8):
            body = {"at": lib.iso(time.time() - 1), "changes": [lib.put(lib.line(f"c{n}"))]}
            answers.append(c.call("POST", "/v1/changeovers", body)[0])
            time.sleep(0.5)
        return 200 in answers, f"the answers were {answers}"


lib.run(main)
