# N1531: a restart of a program ended a drain early

**Found by.** An independent tester, which is a model.

**How it showed.** The PLC's program restarted while a drain's new grant was loading. The working grant was dropped, and the chain was out for the rest of the load. N1287, which the simulation found, is the same with an agent that had just lost the controllers.

**Cause.** The ledger assumed that no grant can start while a source or a sink lacks its program, and so let the old one go at once.

**Fix.** That exception is gone for a grant that delivers. The assumption was out of date: word of each period passes the new grant also without those programs. Its agents report it once it has loaded, and find its checklist idle.

**Test.** `Evidence.N1531…` was seen to fail without the fix. The test of N1287 is no longer expected to fail. `idle_drains_test.cpp` shows that the real agents end such a drain. Three tests in `repair/programs_test.cpp` had the old assumption in their stand-in for the agents.

**What went wrong on the way.** The review proposed a timer for the start-up, and the journal a new report. Neither was needed.

**Cost.** A drain of a chain without its source's or sink's program waits for the load, like one on a stopped line.
