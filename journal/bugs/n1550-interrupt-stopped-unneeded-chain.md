# N1550: an interruption stopped every chain that it retired

**Found by.** An independent tester, which is a model.

**How it showed.** A PLC waited 5.4 s for a successor on another node than the interrupted chain's.

**Cause.** Each retire of an interrupting change took effect at once.

**Fix.** A chain whose room is not needed runs until the switch, and the chains that the change adds begin at that instant.

**Test.** `Interruption.N1550…`. It was seen to fail without the fix.

**Cost.** In such a change, each added chain waits for the slowest load.

**A second mend.** After [N1744](n1744-timed-change-undid-a-retire.md), a chain with a timed change still stopped at once. It now leaves its timed change at once, and runs until the switch. The second `Interruption.N1550…` failed without that.
