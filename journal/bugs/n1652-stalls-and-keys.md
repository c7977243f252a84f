# N1652: a key took one plant for another

**Found by** an independent tester, which is a model.

**How it showed.** With a `stall` in the plant, a retry with its profiles in another order got `key_reused`, and a different plant got 200 as a repeat.

**Cause.** The request's canonical form sorts the profiles. It renumbered each `jitter`, but no `stall`.

**Fix.** From feature version 5 it renumbers those too. The new form has a mark, since stored keys must still match the old one, and that of one plant can be the new one of another.

**Test.** `test_retries.test_n1652…`.
