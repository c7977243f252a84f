# N1631: a graph with a standby was `impossible`, and admitted with a shorter deadline

**Found by** an independent tester, which is a model.

**Cause.** A standby needs edge nodes of its own, so a chain that cannot do without some edge node was called impossible. That node was the host of a sink, which both grants may pass.

**Fix.** A host proves nothing, and the other questions of `planner/impossibility.cpp` take the chain's stretches. The refusal is now `search_gave_up`.

**Wrong guess.** The report blamed the test of a full port, whose words the refusal had.

**Test.** `test_a_devices_host_is_no_proof_that_a_standby_is_impossible` in `tests/e2e/test_passive_switches.py`.

**What is left.** The search still misses that graph's place, as it does for the chains of U22.
