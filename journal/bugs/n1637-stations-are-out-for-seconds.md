# N1637: hundreds of graphs without room stay displaced past the two seconds

**Open.**

**Found by** an independent tester, which is a model.

**It shows** on a steelworks that is full of graphs with 2 to 8 cameras, when 40 edge nodes fail.

**Cause.** In `schedule`, 302 graphs were displaced and 182 found no place. Searches in vain for those with `min_inputs` took some 50 s of processor time, at 22 ms each. Each such graph was searched about nine times in its own phase and as often in any, as room opened.
Over half of that is mending, which borrows the graph's own slots and so looks at every node one by one.

**Tried.** The quick count of lanes also fits graphs whose sinks all take one result. With it the run took 54 s and not 67, which does not keep the promise, so it was left out. One allowance for the whole search would revoke graphs that have room.

**Next.** A borrowing search could use the districts' gaps for all nodes on which nothing is borrowed.

**Test.** `works/room_of_stations_is_out_for_seconds.py` in `tests/known/finds`.
