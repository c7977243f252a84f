# N2186: a spec without its middle stage was committed untried

**Found by** an independent tester, which is a model.

**How it showed.** `decode, crop, classify` was put again as `decode, classify`, with equal sizes. The change was `committed` at once, and the PLC heard only `failed`.

**Cause.** A program counted as unchanged if its inputs had the same names and sizes. The stages of a line have no names, so any program before it passed for the same input.

**Fix.** An input is also new if another program of the old spec now makes it, or a camera in place of a stage. That holds for stages and sinks alike.

**Not chosen.** Every input from another program could count as new. A trial of a new detector would then wait for the classifier behind it, which on a good line gets a frame only rarely.

**Test.** `Rewiring.*` in `tests/simulation/rewiring_test.cpp`. Its first form failed in its set-up, since the simulated models overran its short times, and its control showed that.
