# N14: grants in a put wrapped a slot's sum

**Found by** an independent tester (a model), with random edits of real grants.

**How it showed.** A put carried a grant with a seat, and link runs whose amounts add up to 2^32 in a slot. It was admitted. The slot then read as
empty, so another chain got a healthy one's room. After the next snapshot no controller started: "the stored ledger is overbooked".

**Cause.** `Occupancy::book` threw away the 64-bit verdict for a grant that has seats or changes the reserve, and read the stored 32-bit row instead.
Nothing compared a supplied amount with its link.

**Fix.**
- A sum that passes 31 bits never fits. The planner knows that at once, and the ledger from feature version 3 on, since older logs must replay as they were decided.
- `analysis/bounds.cpp` passes over supplied grants with an amount above the capacity, before any work is done on them.
- A ledger below version 3 opens whatever it holds. When the version rises, `ledger/mending.cpp` books all chains again, oldest first. A grant that
  does not fit beside the older ones is taken away at once, and its chain is placed again or revoked with the reason.

**Tests.** `SuppliedGrants.ASumThatWrapsDoesNotFit`, `Mending.AWrappedSumAndWhatItHidAreReplaced`, and `test_unproven_ledgers.py` on a directory and a backup of 0.3.0.

**What did not work.** On paper, letting the wrapped grant run until its successor does: its row hides what others hold, so the successor could take a healthy chain's slots.
At first the chain that it had let in kept its grant until it had moved. The fixture showed a third chain revoked for that room.

**Cost.** A chain with a grant that overbooks has the gap of one repair. The rise proves and books every grant once, on the thread that applies the log. New field: `Holding::flaw`.
