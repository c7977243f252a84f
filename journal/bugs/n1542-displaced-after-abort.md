# N1542: a chain stayed `displaced` for good after an abort

**Found by.** An independent tester, which is a model.

**How it showed.** A changeover from release 0.4.0 had retired a chain and freed its room, which another chain took. After the upgrade the trial failed, and the chain stayed `displaced`.

**Cause.** A version that had lost its room to its own change waited for that room with no end. The same happened without any upgrade, if the old room was drained or taken by the time of the abort, or if an aborted edit had left only an unproven grant.

**Fix.** The wait ends when no room is about to come back (`end_wait_for_old_room`). The chain then has its last try like any other.

**Test.** `KeptRoom.N1542…`. It was seen to fail without the fix.

**Cost.** Such a chain used to run again by itself when room came free. It now needs a put, or `readmit`.
