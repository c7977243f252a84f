# N1331: a stage on its sink's host lost its state with that machine

It is what remained of [N971](n971-state-lost-in-a-boot.md), and was found by reading. **A new spec can no longer have it. A chain that release 0.5.0 has admitted so has it until its owner adds the copy.**

**Cause.** The keeper and its only witness were one process, and the result reached the PLC without passing another machine. A spec could ask for that with an `on` that named only that host, and a new plant could bring it about.

**Fix.** Admission appends one more stage to such a spec, which may run on any other edge node and which the agents run themselves (`model/state_copy.h`). It hands each result on, and its node is the witness.
So the planner, the proof, fallbacks, repairs and `verify` needed no change. The spec is refused only if its loop cannot be proven with that stage, or there is no place for one.
A plant that takes a sink to the only node of its stage is refused too.

At first we only refused such specs, since a round trip takes the same two segments as running the stage elsewhere. That overlooked the stage which *cannot* run elsewhere, such as one that needs the host's GPU.

**Tests.** `PinnedTracker.N1331*`, `PowerLossOfAHost.N1331*` and `test_state.Counter.test_n1331*`.

**Cost.** The state crosses to the other node twice in each period, and back once. The spec in the status has one stage more than was sent. A plant with one server can have no state for a hosted sink.
The pilot's tracker runs on another server, which fits at its full size. With links of a tenth of the speed it does not, so there its chain ends at a gateway PC.

## Chains that 0.5.0 has admitted

Their grants have neither room nor time for a second machine, so only a new spec can protect them. The owner adds the copy's line to the spec, and the state goes on.

| Way to do that unasked | Against |
|---|---|
| Add the copy at the upgrade, or at the next put | That is a change with a trial, which nobody has ordered. If the loop does not fit, every changeover that names the chain would be refused. |
| Send a copy one way, unbooked | If it is lost and the power fails, the other machine has an older state, and cannot tell. That would turn a loss of which the sink is told into a wrong state of which it is not. |
| Wait for an answer to that copy, or sync it to the host's disk | No proof covers that time, so frames of a healthy chain would be late. |
| Shorten the loop, since the state never really crosses the PLC's own cable | That saves 5 ms of the slow pilot's 36. We tried it with smaller declared stalls in `schedule`. Even 12 ms less did not let both chains fit. |
