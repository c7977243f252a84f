# N2581, N2583: a drain or a new spec loses a triggered part

**Found by** an independent tester, which is a model.

**How it showed.** With no fault, 15 drains of hosts under 12 triggered chains lost 21 parts as `no_grant`, and in a second run 25, with the tags of 4 more. Each was the first that the camera's new host took. A new spec, and a new chain's first burst, could lose one as `late`.

**Cause.** In each case a part had to wait for longer than its proof allows, so the queue gave it up.

1. Two hosts shared out the pictures as if each instance lay at the start of its cycle. The new host thus took all that were triggered in the last cycle before its stint, also those before the former host's last release. They waited for up to a period and a phase. The test of drains moved only the stage, and had missed that.
2. The new host forgot the tags of frames from more than one period before its stint, which the end of a burst is.
3. A drain's instant lay one period ahead. A burst that the former host had taken before it heard of that needed more instances. And a new host knew nothing of that backlog, since it counted pushes only once it had a grant.
4. A new spec got any phase, and a later one lengthens one wait.
5. A new chain took frames from two periods before its first release.

**Fix.** Both hosts work out the former host's last instance from `Stint::former_lead_us`, which the ledger now names for a triggered chain's drain too. The former host keeps each frame that gets an instance by then. A drain's instant lies a burst ahead, and an agent remembers the triggers of a camera for which it has no grant. A new spec tries its chain's phase first. A new chain refuses the frames that its first instance comes too late for.

**Not chosen.** Letting the frame wait longer only moves the loss: with a period as long as the gap, the backlog never clears.

**Test.** `TriggeredCamera.ADrainOfItsHostLosesNoPartInAnyPhase`, `ANewSpecKeepsItsPhaseAndLosesNoPart` and `EachPartThatANewChainTakesHasItsResult`. With the hosts going by the cycle, the first lost a part in 17 of its 48 drains.

**Left.** A move that finds room only in a later phase, or has another standing period. A new spec that changes the camera's host in the middle of a burst.
