# N1902: a frozen host that had been replaced told the PLC of cycles again

**Found by** an independent tester, which is a model.

**How it showed.** It woke, and told `lost` for 21 cycles whose results the PLC had had.

**Cause.** After a stall, a carrier waited for a controller only if its own slice gave the device several hosts.

**Fix.** A carrier that is over 0.75 s late for its next step serves no source or sink until a controller has answered, or for 0.4 s. The rest of the agent did so already, but the carrier has a thread of its own and came first.

**Test.** `LongStall.N1902*`.

**Cost.** Without controllers, such a stall costs up to 0.4 s more.

**What the fix broke.** Only a carrier with hosted devices was told of the controllers' answers, so any other waited the whole 0.4 s (N1909, found by a second tester). `LongStall.N1909*` shows that.
