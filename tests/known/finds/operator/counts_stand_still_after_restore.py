"""After a backup a chain gets a new model, which later fails every frame. The operator restores the backup, and the
line works again. The chain's counts now stand still for as long as the outage has lasted, so its cycles and its new
misses are in no count. The control puts the old spec again instead of restoring."""
import time

from lib import CONTROL, Cluster, cell, line, main, need, within


def test(root):
    c = Cluster(root).up(cell(1))
    models = c.models(["v1", "v2"], ["edge-1"])
    camera, plc = c.ends("weld")
    c.put(line("weld"))
    backup = c.backup()
    c.put(line("weld", "v2"))
    time.sleep(1)
    models["edge-1", "v2"].mood = "fail"
    time.sleep(12)
    c.counts()
    c.put(line("weld")) if CONTROL else c.restore(backup)
    need(within(5, lambda: plc.heard(time.monotonic() - 0.3).get("v1")), "the old model does not come back")
    time.sleep(1)
    first, began = c.counts()["weld"], time.monotonic()
    time.sleep(4)
    camera.mood = "fail"
    time.sleep(1)
    camera.mood = "on"
    time.sleep(3)
    last, heard = c.counts()["weld"], plc.heard(began)
    print(first, last, sep="\n")
    more = last["cycles"] + last.get("unobserved", 0) - first["cycles"] - first.get("unobserved", 0)
    return more < sum(heard.values()) - 15, f"in 8 s the PLC heard {heard}, and the chain's cycles rose by {more}"


main(test)
