# N211: a retry of a decision at revision 0 got the present revision

**Found by** the checker of an independent tester that is a model, on a new seed. Two answers to one key differed in their `revision`, and in nothing else.

**Cause.** A reply with revision 0 was taken for one that has none, and was given the ledger's.

**Fix.** A repeated decision keeps its own.

**Test.** `test_a_refusal_on_the_empty_ledger_keeps_its_revision` in `tests/e2e/test_retries.py`.
