# N1502: a put beside a change of the plant overbooked a passive switch

An independent tester, which is a model, found it.

**How it showed.** One client raised a link's `other_bytes` while another put a chain on two other links of that switch. Both were made, and no controller started again.

**Cause.** The decider looked for new grants only on the altered parts. A switch's memory is shared by all its ports.

**Fix.** The decider books the whole ledger in the new plant, by [the rule for new plants](../plant-check.md). The controller that proposes no longer vouches for grants that came after its check.

**Test.** `PlantCheck.N1502*`, `UnsoundLedger.N1502*`, and `test_overbooked_ledgers.py`.

**Cost.** Decisions wait while the decider books the ledger. In return, a grant that is made meanwhile and still holds no longer makes the change start over.
