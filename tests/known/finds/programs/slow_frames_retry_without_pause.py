"""A model runs on two nodes, and four chains share the first. One camera's frames take it 0.3 s each. The other chains
move to the second node, but the slow chain tries that node again and again instead of every 30 s, and they lose many of
their frames. In the control they run there from the start."""
import time

from lib import CONTROL, Cluster, brief, cell, main, now
from lib_sick import OTHERS, begin, missed


def test():
    with Cluster(cell(2)) as c:
        plcs = begin(c, 2, 0.3, "edge-2" if CONTROL else "edge-1")
        time.sleep(5)
        since = now()
        time.sleep(20)
        lost, frames = missed(plcs, since)
        return (
            lost > frames / 5,
            (
                f"from 5 to 25 s after it began, {lost} of the other chains' {frames} frames overran;"
                f" {brief(c.get(OTHERS[0]))}"
            ),
        )


main(test)
