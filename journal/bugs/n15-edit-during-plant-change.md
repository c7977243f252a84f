# N15: an edit during a plant change was never proven on the new plant

**Found by** an independent tester (a model).

**How it showed.** `PUT /v1/plant` gave a link more delay, and within its 260 ms of waiting a put shortened a deadline. Both got 200. The chain said `running`, and no cycle was on time.

**Cause.** The change was checked again only against new grant ids. An edit gives an old id a new spec.

**Fix.** The change also carries the revision at which it was proven. While it waits, a chain with a later spec is proven again, and from feature version 3 on
the ledger turns it back if it finds such a chain on an altered part. The rise marks stored grants without a proof. Their chains move, and if there is no place beside
the old grant they give it up, and are placed or revoked like any displaced chain.

**Tests.** `PlantChange.IsCheckedAgainAfterAnEdit`, `Mending.AGrantWithoutAProofIsReplacedOrItsChainRevoked`, `test_unproven_ledgers.py`.

**Cost.** New fields `SetPlant::proven_at` and `Repair::Item::gives_up`. Until the version rises, an edit in the few milliseconds between the change's proposal and its entry is still missed. The rise then mends it.
