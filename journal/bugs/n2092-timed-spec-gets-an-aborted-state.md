# N2092: a timed spec got the state of an aborted one

**Found by** an independent tester, which is a model. It was a regression from the fix of [N2086](n2086-timed-spec-at-a-former-sink.md).

**How it showed.** A timed change gave a chain a tracker at a new sink, had results, and was cancelled. A second one's stage there went on with that state, though it had another program. So did a timed spec that had been tried early.

**Cause.** The new identity was made from the committed spec's generation alone, which an abort keeps.

**Fix.** It is made from the timed spec's generation, and from the committed spec's revision, which each abort changes.

**Tests.** `StateNaming.N2092*` and `TimedStates.N2092*`.
