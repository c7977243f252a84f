# N351: replicas found other chains on a new cable

**Found by** an independent tester that is a model, by reading, after [N336](n336-stakes-lag-behind.md). It was not shown on real processes, and we know of no status that it changed.

**Cause.** The store finds a chain by its sink's cables when no grant leads there, and by those of an end that a graph does without. It noted them when the chain changed, but not when the plant did.
A replica that had loaded a snapshot knew a new cable, and one that had run on did not. So a verdict on that cable settled the chain in only one of them. 0.3.0 has this too.

**Fix.** The store notes all chains' links again after a change of the plant, and when feature version 3 begins. Below that version it does as 0.3.0, since old logs must replay.
The cost is one more pass over the chains for each change of the plant. It was not measured.

**Tests.** `NewCable` in `tests/ledger/chain_store_test.cpp`. Both failed before.

**The search for more of this kind.** We replayed 2,000 simulated logs, and before each entry held the live ledger against one loaded from its snapshot: who waits for room, the next expiry, and the entry's result.
That showed no difference, although N336 was still in the code. So the simulation does not reach these cases, and reading found both.
