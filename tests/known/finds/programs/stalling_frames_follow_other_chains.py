"""A model runs on three nodes, and four chains share the first. One camera's frames take it 1.5 s each, which counts as
a hang. That chain is placed with the others again at each repair, so all four go from node to node and keep losing
frames beside two idle nodes. In the control its frames take 0.8 s."""
import time

from lib import CONTROL, Cluster, cell, main, nodes_of, now
from lib_sick import OTHERS, begin, missed


def test():
    with Cluster(cell(3)) as c:
        plcs = begin(c, 3, 0.8 if CONTROL else 1.5, "edge-1")
        began, places = now(), []
        while now() < began + 28e6:
            place = [nodes_of(c.get(name)) for name in ("odd", OTHERS[0])]
            if len(place[0]) == 1 and place[0] == place[1] and place[0] != places[-1:]:
                places += place[0]
            time.sleep(0.2)
        (early, _), (late, frames) = missed(plcs, began), missed(plcs, began + 6e6)
        return (
            len(places) > 3 and late > frames / 20,
            (
                f"the odd chain shared {' then '.join(places)} with the others; {early - late} of their frames overran"
                f" in 6 s, and {late} of {frames} after that"
            ),
        )


main(test)
