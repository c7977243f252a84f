# N1820: two of three servers' cables were cut at once, and the third was called `failed`

**Found by** the simulation, in a sweep of every single and double failure on one passive switch with two, three and five servers. It is a case of U13. The chain was revoked beside a host that pinged both its devices.

**Cause.** No keep-alive passed, so the switch was blamed, and its cables with it. Pings then cleared the switch. But only a keep-alive could clear the host's own cable, and it had no witness left.

**Fix.** The cable of a host whose pings are answered, and which refuses no keep-alive, becomes `unwatched` if each of its ways has another part, without pings, that is blamed for a silence as old.

**Still open, as U13.** Without hosted devices, nothing tells two such failures from that of the switch. And the host's chains are displaced until its pings count, for some 0.3 s.

**Test.** `tests/simulation/failure_sweep_test.cpp` failed before the fix in these cases, and in no other.
