# N1331: a stage on its sink's host lost its state with that machine

It is what remained of [N971](n971-state-lost-in-a-boot.md), and was found by reading. **A new spec can no longer have it. A chain that release 0.5.0 has admitted so runs on, and still has it.**

**Cause.** The keeper and its only witness were one process, and the result reached the PLC without passing another machine. A spec could ask for that with an `on` that named only that host, and a new plant could bring it about.

**Fix.** The ledger refuses such a spec, and says what to do. It also refuses a plant that takes a sink to the only node of its stage. A stage on another machine is the booked copy: its loop is proven, and its node is the witness.
A chain whose stage has run on that host already can still be changed, taken back and readmitted.

**Tests.** `PowerLossOfAHost.N1331*`. The first replaces the marked test, which showed the loss.

**Cost.** A plant with one server can have no state for a hosted sink. Where the loop fits only on the sink's host, the sink needs an agent of its own.
The pilot's tracker now runs on another server, which fits at its full size. With links of a tenth of the speed it does not, so there its chain ends at a gateway PC, over the same hops as before.

## What was tried first

| Way | Outcome |
|---|---|
| Leave the stage where it is, and book a round trip to another machine before each result | That is the same two segments as running the stage there. |
| Shorten the loop, since the state never really crosses the PLC's own cable | That saves 5 ms of the slow pilot's 36. We tried it with smaller declared stalls in `schedule`. Even 12 ms less did not let both chains fit in either order, and once the cameras' host was gone. |
| Send a copy one way, with no answer | If it is lost and the power fails, the other machine has an older state, and cannot tell. That would turn a loss of which the sink is told into a wrong state of which it is not. |
