# N1593, open: pacing takes half a core from other work

**Found by** an independent tester, which is a model.

**How it shows.** While frames are paced, a busy process in another scheduling group gets about half of its core.

**Cause.** The thread that keeps the core awake has the idle priority, which yields only within its own group. Nothing has been tried.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.
