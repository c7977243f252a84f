# N1903: a jump of an agent's clock told the PLC of cycles twice

**Found by** an independent tester, which is a model.

**How it showed.** After a jump of 4 s, the PLC heard `lost` for 22 cycles that had not begun, and later their results.

**Cause.** The carrier caught up before any controller had confirmed its clock.

**Fix.** That of [N1902](n1902-frozen-former-host.md), since a jump looks like a stall. After the step that takes it back, nothing is served that may have been served before. That second half showed only when N1909's fix had shortened the wait.

**Test.** `LongStall.N1903*`.

**Left.** A jump under 0.75 s, and one while no controller works.
