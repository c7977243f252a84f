# N622: a retired chain did not get its room back after an abort

The seeded simulation has shown five causes. Each test was seen to fail without its fix.

| Seed | Cause | The rule now | Test |
|---|---|---|---|
| Not recorded; mended in ad1efe1b | A newcomer's fallback relied on the slots of the chain's own. The abort then gave it nothing. | It comes back without the twins that it cannot have. | `KeptRoom.AChainComesBackWithoutAFallback…` |
| `--passive` 120000008 | The successor was put again with `interrupt` while it drained, and took its own grant's room. | That room is owed, and only a request that names the retired chain too may take it. | `APutThatInterruptsTakesNoRoom…` |
| `--passive --zones --states` 120000036 | The successor made a queue longer than the old grant's proof allows. So the rest fitted at no rate, and kept nobody out. | The rest then allows just the present length. | `KeptRate.NoNewcomerLengthensAQueue…` |
| 110040081 | A newcomer's fallback shared the reserve of a successor's, and stayed when that went. | The old grant takes its slots back from fallbacks that carry nothing. Their chains say `protection_missing`. | `AFallbackThatSharedASuccessorsReserve…` |
| `--passive --with attached` 132, on an unpublished commit | The successor was put again, or given a timed spec. A chain's grants share slots, so the new one fitted in the owed room, and stayed there. | The ledger plays the abort through with and without the new grants, and refuses a request that makes the difference. | `NorDoesTheSuccessorIfItIsPutAgain…`, `ALaterSpecOfTheSuccessor…` |

The last cause was read from that seed's trace and shown by the two tests; the seed itself was not run with the fix. The planner still prefers a chain's own slots, so such a put can be refused though another place is free.

A sixth cause came from reading: a newcomer took a seat in a successor's batch, and so kept that batch in the old slots. The old room now closes the batches of the successors' and the retired chains' programs on its nodes,
for requests, repairs and drains alike. `KeptRoom.N622…` failed without that. The cost is that such a program gains no seats on that node until the change ends.

**Still open:** a newcomer's fallback that shares a successor's reserve is carrying frames at the abort. That takes a failure during the change, and no other place for either chain. The protected newcomer keeps its slots, and the old chain is revoked.
`SharedReserve.N622…` shows it, and is marked.

**What was tried.** At the abort one of the two must lose, so only keeping the newcomer out helps. The ledger was made to play the abort through for every request with a fallback, and to refuse one that makes the difference. The marked test then passed. It was not kept:

- That costs as much as the change is large for each protected put beside it, which is [N1507](n1507-open-changeover-hung-the-cluster.md) again.
- Repairs add fallbacks too, by the thousand, and would need the same.
- The planner prefers a shared reserve, and knows nothing of this. So it would offer the refused place even if another were free.

A fix needs old room that closes the reserve in its slots, in the planner and in the ledger, as its marks close batches.
