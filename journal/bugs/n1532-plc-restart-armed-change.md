# N1532: a restart of the PLC's program armed a waiting change

**Found by.** An independent tester, which is a model.

**How it showed.** A change waited for a new camera's program. The PLC's program restarted, the change was armed, and the working camera stopped.

**Cause.** Any missing program of the old spec excused any of the new one.

**Fix.** Only the very ends that the old spec lacks are excused.

**Test.** `Evidence.N1532…`. It was seen to fail without the fix.
