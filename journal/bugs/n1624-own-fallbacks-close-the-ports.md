# N1624: a chain's own fallbacks kept it from its protection

**Found by** an independent tester, which is a model.

**It showed** after a trunk of a ring had been out for 3 s. A tracker with `zone` protection stayed exposed to both rooms, on an almost empty plant.

**Cause.** During the outage it had got fallbacks for its edge nodes alone. They had little time to spare, so they were promised very short queues, which closed those ports to any further segment. The search for a place in several moves left out only the chain's grant, and not its fallbacks.

**Fix.** It leaves out both (`leave` in `repair/protect_again.cpp`).

**Test.** `test_a_chain_is_protected_again_though_its_own_fallbacks_have_closed_the_ports` in `tests/e2e/test_zones.py`, with no cluster.

**Cost.** Between its last two moves the chain has no fallback at all, and its status says so. A chain whose fallbacks leave room for no other grant of its own still stays as it is.
