# N1697: a mended port still stopped every frame

**Found by** an independent tester, which is a model. The first `check-network` had taught the hosts the port's small MTU, and they kept it for ten minutes.

**Cause.** The check ignored what the kernel remembers, and the agents obeyed it.

**Fix.** Agents ignore it too for reserved packets, whose size the plant states.

**Test.** `tests/networks/test_mended_port.py` failed before the fix.

**What failed.** On a whole ring that test passed without the fix, since the chain had another way. Its ring is open now.
