# N1509: carry_mbps counted packets without their headers

An independent tester, which is a model, found it.

**How it showed.** Paced messages of 1,400 bytes counted as one packet each. By the manual's rule an agent was booked for 6,982 of its 500 Mbit/s.

**Cause.** `carry_load` divided by the MTU, but a packet holds 154 bytes less.

**Fix.** It divides by what a packet holds. Each controller works out what a grant books, so the ledger changes its count at the entry that raises the feature version to 5. The same entry takes away the grants that then do not fit. Planners use the new count at once, which only refuses more.

**Test.** `CarriedPackets.N1509*` and `UnsoundLedger.N1509*`.

**What went wrong on the way.** Two other designs were dropped on paper. With no feature version, replay would have had to bear entries that overbook. A mark on each new grant would have left the old ones overbooked for good.

**Cost.** Fewer such chains fit. An agent that was nearly full can lose its newest chains at the end of the upgrade, which `verify` shows beforehand.
