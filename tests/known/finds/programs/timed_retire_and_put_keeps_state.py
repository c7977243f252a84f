"""A changeover retires a chain with state and puts it again, so that the tracker begins anew with the next product. If
it is set for a time, it is accepted, but the old state goes on and nobody is told. The control sends the same changes
as an atomic changeover without a time."""
import time

from lib import CONTROL, Cluster, cell, iso, line, main, need, tracked, within


def spec(product):
    one = line("strip", "tracker", wcet_us=3000, params={"product": product})
    one["stages"][0]["state_bytes"] = 200
    return one


def test():
    with Cluster(cell(2)) as c:
        c.models(["tracker"], ["edge-1", "edge-2"])
        camera, plc = c.ends("strip")
        c.run(spec(1))
        need(within(10, lambda: plc.good() > 10), plc.heard())
        changes = [{"op": "retire", "id": "strip"}, {"op": "put", "chain": spec(2)}]
        code, answer = c.call(
            "POST",
            "/v1/changeovers",
            {"changes": changes, **({"atomic": True} if CONTROL else {"at": iso(time.time() + 3)})},
        )
        if code in (400, 409):
            return False, f"refused: {answer}"

        def later():
            return [(r, t) for r, t in tracked(plc) if t["params"] == {"product": 2}]

        r, t = need(code == 200 and within(15, later), answer)[0]
        return (
            bool(t["old"]),
            (
                f"the first result after the retire and put has the count {t['new']['count']}, and state_reset"
                f" {r['reset']}"
            ),
        )


main(test)
