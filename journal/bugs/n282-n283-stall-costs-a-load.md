# N282, N283: a short stall cost a chain a whole load

**Found by** an independent tester that is a model, also in 0.3.0.

**How they showed.** A node stalled for 0.35 s. A timed change that was ready there was exchanged for one that had to load, and the line was out for 4.8 s from the switch (N282).
Within 10 s of a pause of the controllers, a running chain lost its grant in the same way, and 600 cycles (N283).

**Cause.** A repair at `down` gave up the old grant. Usually a repair is made at `suspect`, and leaves that grant alone. But a timed change is not planned then, and after a pause there is no `suspect`.

**Fix.** A chain with a `startup_us` gives up its grant only at the final verdict. So does a timed change whose new grants would not be ready by its instant, and would load for longer than that verdict takes.

**Tests.** `WaitingMove.AStallLeavesATimedChangeTheGrantThatItHasLoaded` and `AChainThatLoadsSlowlyGoesBackAlsoIfTheFirstVerdictWasDown`.

**Cost.** If the node is dead, such a timed change, or a chain that fits only in its own grant's room, begins to load 0.63 s later.

**What is left.** A drain still replaces a timed change's ready grants before the new ones are ready, if there is time to load. An agent that loses touch just then makes that a case of K28.
No fix was tried. `OpenRepairs.ADrainLeavesATimedChange…` is expected to fail.

**Ended in 0.5.0.** A timed version is drained by the same code as any other, which lets go of a grant only when the next is ready. The test passes.
