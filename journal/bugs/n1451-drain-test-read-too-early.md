# N1451: a test of drains could not see a lost cycle

`test_a_drain_moves_chains_with_no_lost_cycle` read the sink's counts as soon as the drain was over. A miss is counted only 250 ms after its deadline, so the test passed with a lost cycle planted in every chain.
It now waits for 50 more cycles, and fails on that fault.
