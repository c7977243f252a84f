# N1903: a jump of an agent's clock told the PLC of cycles twice

**Found by** an independent tester, which is a model.

**How it showed.** After a jump of 4 s, the PLC heard `lost` for 22 cycles that had not begun, and later their results.

**Cause.** The carrier caught up before any controller had confirmed its clock.

**Fix.** That of [N1902](n1902-frozen-former-host.md), since a jump looks like a stall. After the step that takes it back, nothing is served that may have been served before. That second half showed only when N1909's fix had shortened the wait.

**Test.** `LongStall.N1903*`.

## Shorter jumps, and jumps without controllers

A jump of under 0.75 s is served before any controller sees it. After the step back the carrier waited for what it had served only up to 0.5 s, so jumps between the two repeated instances. It now waits up to 1 s.

Without a controller the agent went on by its jumped clock, told its PLC `lost` for cycles that had not begun, and told them again when a controller set it back. But it serves nothing for 0.4 s after a long gap anyway, and its neighbours' keep-alives still come.
If the latest of their clocks is behind by just that gap, it was a jump, and the agent takes it back. So no neighbour can move its clock by more than it has skipped itself, or by any other amount.

**Tests.** `LongStall.N1903NorDoesAShorterJump` and `N1903WithoutControllers*` failed before. `Measurement.ARealStep*` had required the wrong clock to last until a controller came. Its longest step now follows an earlier error, so that it still does.

**Cost.** A jump of up to 0.75 s silences the agent's chains for as long.

**Left.** A shorter jump costs frames until a controller corrects it. A long one still repeats instances if no controller works and no neighbour bears it out, as when all agents are on the machine that jumped.
