# N86: `If-Match` did not guard a changeover that is not atomic

**Found by** an independent tester that is a model, on 0.3.0. Two clients sent one with the same revision, both got 200, and one update was lost, in
30 of 30 rounds.

**Cause.** An entry without steps tested the condition, and took no revision. The changes followed with none.

**Fix.** The changes are sent singly with the ledger's revision as their condition, until one has changed the ledger. Their order depends on the
request alone, so a retry is told the same by their keys. Every change is also held to the spec that its chain had at that revision
(`admission/conditions.h`). Both are conditions that 0.3.0's ledger knows, so this holds during an upgrade.

**Test.** `test_of_two_changeovers_at_one_revision_one_is_made` in `tests/e2e/test_conditions.py`, which fails on 0.3.0.

**What lost.** Letting the first entry use the revision up would shut everybody out after a changeover that then changes nothing. Conditions on the
chains alone let two changeovers of different chains both win.

**Cost.** With `If-Match`, puts that change nothing go one after another until the first that does, and that one is planned before the rest. The call
also reads the list of chains.
