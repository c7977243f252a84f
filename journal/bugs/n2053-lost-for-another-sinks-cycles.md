# N2053: a sink heard `lost` for cycles that went to another

**Found by** an independent tester, which is a model. It was what was left of N1851.

**How it showed.** On a stopped line, a spec with another sink was on trial. A third spec, with the first sink, replaced it just before a timed change to the other sink, which was then cancelled. The first sink heard `lost` for a few cycles of which the other had heard. The counts stayed right.

**Cause.** The forecast keeps one pause for each spec, and the second way back overwrote the first. The sink had been told nothing since before the first, so its last cycles seemed due.

**Fix.** Two pauses with no release between them are one.

**Test.** `OpenWords.N2053*` was marked before.

**Left,** by reading. A second abort that comes before the sink has heard of any frame since the first one still overwrites that pause. That takes two aborts and a switch within one deadline.
