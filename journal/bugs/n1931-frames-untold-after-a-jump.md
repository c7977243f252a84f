# N1931: after a jump of the sink's clock, the frames on their way were never told

**Found by** an independent tester, which is a model. It was a regression from the fix of [N1903](n1903-jump-of-a-clock.md).

**How it showed.** The clock of a PLC's agent jumped 4 s ahead, and a controller took that back. For the six frames that were in the stage then, the PLC heard neither a result nor a cause.

**Cause.** A step of the clock made each sink forget its last word. To repeat none, it then left out all frames that had been released before.

**Fix.** If the clock goes back, but not to before a sink's last word, the sink goes on after that word. Only sources still wait.

**Test.** `LongStall.N1931*`.
