# N1547: a retired status showed a spec that never ran

**Found by.** An independent tester, which is a model.

**How it showed.** A chain with a timed change was retired. Its status then had the timed spec.

**Cause.** Leaving a change gives a retired chain the candidate's spec, which is right only for an add that is taken back.

**Fix.** A retire keeps the spec that the status showed.

**Test.** `Changes.N1547…`. It was seen to fail without the fix.
