# N1605: the last server on a switch started no fallback

**Found by** an independent tester, which is a model.

**It showed** when one of three servers was off and a second died. A chain with `gap_us` 0 lost about 30 cycles, or all while no controller worked.

**Cause.** A node that misses all of several neighbours takes itself for deaf, and sends no notice. But a host needs no neighbour to serve its devices.

**Fix.** A node that hosts a device sends its notices all the same, as doubted ones. Those yield the reserve to all others.

**Rejected.** An answered ping would show that the host hears. But pings are 50 ms apart, and a fallback must start within its gap.

**Test.** `AHostThatMissesAllOtherServersStartsItsOwnFallback` in `tests/simulation/one_switch_test.cpp`.

**Cost.** A host that is really deaf sends some frames twice.
