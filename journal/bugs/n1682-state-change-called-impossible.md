# N1682: a smaller `state_bytes` was called `impossible`

**Found by** an independent tester, which is a model.

**Cause.** All refusals for a state's sake had that reason, which means that a spec would not fit the empty plant.

**Fix.** Those that `--interrupt` lifts have the new reason `needs_interrupt`. The other two are `not_upgraded` and `change_open`.

**Tests.** The four refusals in `tests/changes/evidence_test.cpp`.

**Cost.** A refusal is stored, so the reason stays `impossible` until the cluster has reached feature version 5.
