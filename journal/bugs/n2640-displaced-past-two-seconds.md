# N2640: chains stayed `displaced` past the two seconds

The net under the two seconds spared a chain without `readmit` until the leader had searched for it. On a plant that is 95% full, that took up to 3 s.

The net now takes every chain without a place after 1.75 s, and [brief searches](../brief-searches.md) make that rare. The tests are `Starved.*` in `tests/repair/order_test.cpp`.

**The first mend had a fault of its own (N3041).** A leader that stood still from 0.9 to 1.8 s woke up and revoked chains with room, before any search. It now gets 270 ms, as a new leader does.
