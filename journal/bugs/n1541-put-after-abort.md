# N1541: a put just after an abort kept the old spec out

**Found by.** An independent tester, which is a model.

**How it showed.** A chain was put with a slow model while it waited for its old room. It had no result until that model had loaded.

**Cause.** The return was not tried while the chain was in any change. The put could also take the very slots that the old spec needed.

**Fix.** A chain returns unless a change is about to retire it, or a newer spec has the frames. A plain put no longer gets that room.

**Test.** `KeptRoom.N1541…`. It was seen to fail without the fix.

**What went wrong on the way.** The first fix mended only the return. The tester's script still failed, and showed the second cause.

**Cost.** For the moment until the chain is back, a put that needs its room is refused unless it has `interrupt`.
