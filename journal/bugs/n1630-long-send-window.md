# N1630: one server's long send window got chains refused on an empty plant

**Found by** an independent tester, which is a model.

**It showed** with two servers on a passive switch. One's bursts were too much for the PLC's port, and 20 of 20 chains that fit the other got `no_room`.

**Cause.** The router keeps one way to each switch, the cheapest, and only then finds the next port closed to it. Where the port is found too small only later, a strike raises the node's own price, which on an empty plant is next to nothing.

**Fix.** A search that a port has stopped is made again without the edge nodes whose window is that long, if any has a shorter one. After five of the quickest routes that a port has held up, each further one leaves the nodes of the last.

**Wrong guess.** I first made only the second change. The search had found no route at all, and so never came to it.

**Test.** `test_a_port_that_is_too_small_for_some_servers_bursts_leaves_the_chain_another_server` in `tests/e2e/test_passive_switches.py`.

**Cost.** A refusal takes a few more route searches on a plant whose servers have different windows.
