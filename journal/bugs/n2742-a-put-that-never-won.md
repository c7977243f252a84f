# N2742: a put lost its race for ever

**How it showed.** In `simulation --passive --triggers --with attached --seed 3150 --controllers 3`, a put was planned and turned back hundreds of times.

**Cause.** It had nothing to do with triggers or hosts, and is N2920. The planner searched with the chain's own grant freed, and then booked the new one beside it, which failed for an agent's processor time. It looked for a part to blame among the overbooked hops and the jobs. A chain without stages has neither, so it took the grant for fitting, and the ledger did not.

**Fix.** A booking that fails always counts as a clash (`planner/own_slots.cpp`). That seed passes now.

**Test.** N2920's, in `tests/planner/carry_test.cpp`.
