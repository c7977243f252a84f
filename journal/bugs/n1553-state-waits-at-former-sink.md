# N1553: an old state returned with a former sink

Mended. Found by an independent tester, which is a model.

**Symptom.** A tracker went to its graph's other sink and back. It went on from the state that it had left there, with no `state_reset`.

**Cause.** The first keeper held on to each state for which the spec had a stage, whichever sink that stage led to.

**Fix.** A stage with another sink gets a new identity. A keeper also counts a stage as its own only if it leads to its sink.

**Test.** `Descent.N1553*`.
