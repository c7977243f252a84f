# N1331: a stage on its sink's host lost its state with that machine

It is what remained of [N971](n971-state-lost-in-a-boot.md), and was found by reading. **A new spec can no longer have it. A chain that release 0.5.0 has admitted so gets its copy after the upgrade, and has it only if none fits.**

**Cause.** The keeper and its only witness were one process, and the result reached the PLC without passing another machine. A spec could ask for that with an `on` that named only that host, and a new plant could bring it about.

**Fix.** Admission appends one more stage to such a spec, which may run on any other edge node and which the agents run themselves (`model/state_copy.h`). It hands each result on, and its node is the witness.
So the planner, the proof, fallbacks, repairs and `verify` needed no change. The spec is refused only if its loop cannot be proven with that stage, or there is no place for one.
A plant that takes a sink to the only node of its stage is refused too.

At first we only refused such specs, since a round trip takes the same two segments as running the stage elsewhere. That overlooked the stage which *cannot* run elsewhere, such as one that needs the host's GPU.

**Tests.** `PinnedTracker.N1331*`, `PowerLossOfAHost.N1331*` and `test_state.Counter.test_n1331*`.

**Cost.** The state crosses to the other node twice in each period, and back once. The spec in the status has one stage more than was sent. A plant with one server can have no state for a hosted sink.
The pilot's tracker runs on another server, which fits at its full size. With links of a tenth of the speed it does not, so there its chain ends at a gateway PC.

## Chains that 0.5.0 has admitted

Their grants have neither room nor time for a second machine, so only a new spec can protect them. Once the upgrade is finished, the leader puts each again with the copy, as a client would (`healing/late_copies.h`).
A refusal or a failed trial leaves the chain as it was. We had first left that to the owner, since nobody has ordered such a change. But a state that one failure ends is worse.

**Tests.** `PinnedTrackerOfAnOlderRelease.N1331*`. The simulation's rule that no request takes effect twice now knows this one put.

**Cost.** The chain then needs a second server, so on a plant with two it stops with either. Its later specs must have time for the copy.

**What is left.** With one server, a loop that has no time for another machine, or no room for the new grant beside the old, the chain runs on and loses its state with its host. The sink is told. The last of those tests shows it, and is marked as expected to fail.
A state outlasts its machine only if another has it before the sink hears the result, so the first two cannot be mended. For the third, its owner can add the copy with `interrupt`.

| Way around that | Against |
|---|---|
| Send a copy one way, unbooked | If it is lost and the power fails, the other machine has an older state, and cannot tell. That would turn a loss of which the sink is told into a wrong state of which it is not. |
| Wait for an answer to that copy, or sync it to the host's disk | No proof covers that time, so frames of a healthy chain would be late. |
| Shorten the loop, since the state never really crosses the PLC's own cable | That saves 5 ms of the slow pilot's 36. We tried it with smaller declared stalls in `schedule`. Even 12 ms less did not let both chains fit. |
