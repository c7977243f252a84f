# N1608: a chain was revoked, or called `impossible`, beside hosts that could carry it

**Found by** an independent tester, which is a model. A camera and a PLC named the same three hosts, and the deadline needed both on one. When that host died, the chain was revoked beside an idle one.

**Cause.** The planner paired each device's nearest host with the other's nearest, the second with the second, and so on. No other pair was tried.

**Fix.** Those pairs come first, then all ends on one host, then the ends spread out, and then every other combination, up to 64 stretches in all (`planner/host_choice.cpp`). A longer way to a host is tried too if it is faster.
If the bound has left a combination out, the refusal is `search_gave_up` and not `impossible`.

**Tests.** `HostChoice.*` in `tests/planner` failed before the fix.

**Cost.** A refusal takes one search for each combination: four instead of two with two hosts for each end. A graph with many hosted ends can still be revoked for the bound.
