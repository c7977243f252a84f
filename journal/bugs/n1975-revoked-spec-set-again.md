# N1975: a timed change brought back a revoked spec whose camera was gone

**Found by** an independent tester, which is a model. The fix of [N1872](n1872-rehearsed-chain-left-out.md) had caused it.

**How it showed.** A timed change kept a chain as it was. Its camera died and was removed, and the chain was put on another. At the time it went back to the old spec, and was revoked.

**Cause.** The put made the chain join the change with its former spec, though that was revoked. No plant change looks at revoked specs.

**Fix.** A revoked spec whose device has left the plant is not set again. The first try left out every revoked spec. The search of sequences then found a change that was committed while a chain lacked its spec.

**Test.** `TimedChange.N1975…` failed without the fix.

**Cost.** While the dead camera is still in the plant, the chain does go back to it at the time, as any member would. `status` says before then that its new spec has no place.
