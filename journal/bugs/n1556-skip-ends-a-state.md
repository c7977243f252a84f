# N1556: a skipped period lost the state in an abort

Mended. Found by an independent tester, which is a model.

**Symptom.** A broken tracker was taken back, and the old tracker's state was gone, though the sink had had no result of the broken one.

**Cause.** The keeper took the camera's skip for a word of the new spec, and forgot each state that this spec lacked.

**Fix.** Only a result ends a state. Until then the keeper has the states of both specs. If a state ends before the sink was told of its beginning, that news ends with it.

**Test.** `Descent.N1556*` and `Keepers.N1556*`.
