"""A model has three copies, and the third one's server is switched off (--drain: drained). A mistyped recipe then kills
the first copy, is repaired onto the only one left, and kills that too. With --control the third copy's process is
stopped before its server is."""
import sys
import time

from lib import CONTROL, cell, main, need
from lib_copies import ODD, begin, verdict
from lib_faults import Site


def test():
    with Site(cell(3), "--controllers", "1") as c:
        _, plc, copies = begin(c, 3)
        need(c.agent("edge-3").entry["nodes"] == ["edge-3"], "edge-3 shares its agent")
        if CONTROL:
            copies["edge-3"].kill()
            time.sleep(1.5)
        if "--drain" in sys.argv:
            need(c.cli("drain", "edge-3").returncode == 0, "the drain")
        else:
            c.agent("edge-3").kill(), copies["edge-3"].kill()
        time.sleep(3)
        need(c.put({**ODD, "params": {"typo": 1}})[0] == 200, "the put")
        return verdict(c, plc, copies)


main(test)
