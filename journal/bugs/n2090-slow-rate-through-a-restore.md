# N2090: a restore ended the state of a chain with a very low frame rate

**Found by** a developer reading, after like mistakes elsewhere.

**How it showed.** A chain with a frame every 5 s ran through a restore, and its state began anew.

**Cause.** The keeper took its frames to have stopped, since it expected the next after the booked period and not after the rate's cycle.

**Fix.** It goes by the cycle. So does the test of whether an agent is a sink's first keeper, which has no test of its own for this.

**Test.** `Descent.N2090*`.
