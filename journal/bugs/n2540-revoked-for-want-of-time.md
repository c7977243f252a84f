# N2540: chains were revoked for want of time

When more than 512 chains failed at once, a fixed end revoked all that had no place yet, searched or not. A starved leader lost 6,465 of 8,981 chains that all had room.

The fixed end now takes only chains that have had their turns, and those that are readmitted by themselves. [One repair policy](../one-repair-policy.md) has the rules and what they cost. The tests are `Starved.*` in `tests/repair/order_test.cpp`.
