# N1869: `apply` took 38 s to tell of a large abort

**Found by** an independent tester, which is a model, in the retest of [N1675](n1675-says-retired.md), whose fix caused it. The change had 9,999 chains.

**Cause.** It fetched the change's whole record once for each chain.

**Fix.** It fetches each record once in each look.

**Test.** None in CI, since only the time differs. With 5,000 chains the tester's script measured 12 s before, and 1.5 s after.
