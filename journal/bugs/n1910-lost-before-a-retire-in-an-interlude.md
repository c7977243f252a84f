# N1910: frames that are lost in an interlude just before a retire are in no count

It was what was left of [N1350](n1350-lost-in-an-interlude.md) after the fix of [N1843](n1843-misses-after-a-version-ended.md).

**Found by** reading that fix.

**It shows** when a change is cancelled just before its instant, the path fails, and the chain is retired before the way back. `delivery` then lacks the few cycles between the instant and the retire.

**Cause.** The sink does not keep the time at which the version stopped, so it counts only the frames that came.

**Fix.** The cycles of such an interlude are due until the duty after it ends, or until the grant stops if that news comes first. This replaces N1843's rule, by which none of them was due then.

**Test.** `RetireInAnInterlude.N1910…`, which was an expected failure.
