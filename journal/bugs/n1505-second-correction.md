# N1505: a second correction ended the quorum

**Found by.** An independent tester, which is a model.

**How it showed.** A put superseded an open change of one chain that still had old room. The leader died of SIGSEGV, and the client's retry killed the next.

**Cause.** The request first marked the old change as `aborting`, and then published the chain to free its rest. Publishing moved the old change on to `aborted` while the chain still held its candidate, and then looked that change up among the open ones.

**Fix.** While a request takes effect, no change but its own moves on (`Ledger::being_made_`). The look-ups of a candidate's change are checked too.

**Test.** `KeptRoom.N1505…` crashed without the fix.
