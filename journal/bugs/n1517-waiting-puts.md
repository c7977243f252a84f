# N1517: thousands of waiting puts stalled the controllers

**Found by.** An independent tester, which is a model.

**How it showed.** 20,000 puts waited for a model to load. Reads took 2 to 3 s, and another chain's repair 7 to 25 s.

**Cause.** Every 50 ms each waiting put looked its change up, which searched all ended changes.

**Fix.** Only a change that still has chains is looked up. In the tester's script a read now takes 0.01 s, and the repair 0.3 s.

**Test.** `WaitingPuts.N1517…`. It was seen to fail without the fix.
