# N1718: a newcomer took the room of a retiring chain's standby

**Found by.** An independent tester, which is a model.

**How it showed.** A changeover took a part of one copy's room. After a cancel the chain had no standby, and one failure revoked it.

**Cause.** Room was kept only for a chain that had lost all its copies.

**Fix.** A simulated chain that loses one of its grants to its changeover gives up all, and all become its old room.

**Test.** `KeptRoom.N1718…`. It was seen to fail without the fix.

**Cost.** After an abort it waits for the successors to drain, where it used to run on its other copy.
