# N2805: the outside checker refused a sound ledger during a move

**Seen.** A ledger was read while a hosted camera's protected chain moved. `verify` accepted it. The checker said that the camera's pacer was busy into its next run.

**Who was right.** `verify`. The ledger books a pacer once, at its highest rate and at all times, so nothing was overbooked.

**Cause.** The checker left out the old grant, which was draining, but not its fallback. That repeats the old grant's stretch, with a run of 165 slots, and the new grant's run had 2. The checker took the two for pictures that follow each other.
They never carry the same frame.

**Fix.** A fallback that drains is judged with the grant that it protects. That pair was not checked at all before.

**Test.** `test_port_levels.Levels.test_n2805_*` has both phases, each with a run that agrees and one that does not.
