# N1521: a status had two bodies at one revision

An independent tester, which is a model, found it.

**How it showed.** After a change of `cycle_us` a status gained `period_us` with no new revision, and `If-None-Match` got 304.

**Cause.** A status is written against the plant of the moment.

**Fix.** A change of the plant gives a new revision to each chain whose period or zones would read otherwise.

**Test.** `PlantCheck.N1521*`.

**Cost.** A new cycle can take a revision for every chain, in one entry.

**Retired statuses** get no new revision. A read of one whose period is not the plant's cycle therefore never gets 304. `test_a_retired_chain_is_read_again_after_a_new_cycle` shows that.

**What is left.** Retired statuses and past events are still written against today's plant, so they are true as they are read, but one revision can have two bodies.

No wording of a past status is both the same and true, unless each always has its `period_us`. That would pin the period of every spec that is read and applied again. `tests/known/test_open_forecasts.py` has the marked test.
