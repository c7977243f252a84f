# N1524: a rehearsal took a chain out of its timed change

**Found by.** An independent tester, which is a model.

**How it showed.** One chain of an armed changeover was put on its timed spec early, and then put back. At the time only the other chain switched, and the change said `committed` for both.

**Cause.** `drop_timed_if_done` took a chain out of its timed change for good once it had that spec.

**Fix.** That function is gone. The chain stays in the change until its instant.

**Test.** `Changes.N1524…`. It was seen to fail without the fix. Three tests of `WaitingMove` had demanded the old behaviour, and now demand the new.

**Cost.** A rehearsed chain keeps its timed room until the instant.
