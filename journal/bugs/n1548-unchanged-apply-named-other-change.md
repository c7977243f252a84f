# N1548: a request that changed nothing got another change's id

**Found by.** An independent tester, which is a model.

**How it showed.** `apply --atomic` of a chain's present spec waited for that chain's timed change, and exited with 5.

**Cause.** The answer had the last change that named the chain. N1729, in which a put with `may_wait` named an earlier retire, had the same cause.

**Fix.** It has the change that made the present spec, or none. `apply` no longer takes the id of a status's timed change for its own.

**Test.** `Changes.N1548…`. It was seen to fail without the fix.

**What went wrong on the way.** After the fix in the ledger the tester's script still failed, which showed the second cause in `apply`.
