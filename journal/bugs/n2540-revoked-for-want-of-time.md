# N2540: chains were revoked for want of time

When more than 512 chains failed at once, a fixed end revoked all that had no place yet, searched or not. A starved leader lost 6,465 of 8,981 chains that all had room.

[One repair policy](../one-repair-policy.md) spared the chains that had not had their turns, which made them late. [Brief searches](../brief-searches.md) keep the fixed end rare instead. The tests are `Starved.*` in `tests/repair/order_test.cpp`.
