# N622: a retired chain did not get its room back after an abort

The seeded simulation has shown four causes. Each test was seen to fail without its fix.

| Seed | Cause | The rule now | Test |
|---|---|---|---|
| Not recorded; mended in ad1efe1b | A newcomer's fallback relied on the slots of the chain's own. The abort then gave it nothing. | It comes back without the twins that it cannot have. | `KeptRoom.AChainComesBackWithoutAFallback…` |
| `--passive` 120000008 | The successor was put again with `interrupt` while it drained, and took its own grant's room. | That room is owed, and only a request that names the retired chain too may take it. | `APutThatInterruptsTakesNoRoom…` |
| `--passive --zones --states` 120000036 | The successor made a queue longer than the old grant's proof allows. So the rest fitted at no rate, and kept nobody out. | The rest then allows just the present length. | `KeptRate.NoNewcomerLengthensAQueue…` |
| 110040081 | A newcomer's fallback shared the reserve of a successor's, and stayed when that went. | The old grant takes its slots back from fallbacks that carry nothing. Their chains say `protection_missing`. | `AFallbackThatSharedASuccessorsReserve…` |

**Still possible,** by reading and not by a seed: such a fallback carries at the moment of the abort, or a newcomer sits in a successor's batch. The chain then waits for free room. So the bug stays listed.
