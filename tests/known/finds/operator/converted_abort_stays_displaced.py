"""On 0.4.0 an atomic changeover retires a chain and tries a model on a line that stands still. Another chain takes the
freed room. After the upgrade the trial fails. The manual says that the retired chain is then revoked, but it stays
`displaced` for good. In the control nobody takes the room."""
import time

from lib import CONTROL, Cluster, OLD, brief, cell, line, main, need, within


def test(root):
    c = Cluster(root).up(cell(lanes=1), program=OLD)
    c.models(["v1", "bad"], ["edge-1"])
    camera, plc = c.ends("weld")

    def large(name):
        return line(name, None, 2, 60000, {"on": ["edge-2"]})

    c.put(line("weld"))
    c.put(large("old"))
    camera.mood = "skip"
    time.sleep(0.5)
    status, body = c.call(
        "POST",
        "/v1/changeovers",
        {"atomic": True, "changes": [{"op": "retire", "id": "old"}, {"op": "put", "chain": line("weld", "bad")}]},
    )
    need(status == 200, body)
    time.sleep(2)
    if not CONTROL:
        need(
            within(15, lambda: c.call("PUT", "/v1/chains/new?wait=running", large("new"))[0] == 200, 0.5),
            "the room is not freed",
        )
    c.upgrade()
    time.sleep(1)
    camera.mood = "on"
    need(within(10, lambda: c.chain("old")["state"] != "retired"), "the changeover is not taken back")
    ended = within(15, lambda: c.chain("old")["state"] in ("running", "revoked"))
    print(c.cli("status").stdout)
    return not ended, f"{'soon' if ended else '15 s'} after the abort, {brief(c.chain('old'))}"


main(test)
