# N119: the undo of more than 5,000 chains was not all or nothing

**Found by** an independent tester that is a model, on 0.3.0. It put 5,001 chains back though one was refused.

**Cause.** Each changed chain counted twice against the limit of 10,000, in case it had to be interrupted.

**Fix.** Each counts once. An undo that then needs too many interruptions is refused whole. Above 10,000 chains, where the changeover was not atomic
either, `apply` says that its undo goes one by one.

**Test.** `test_the_undo_of_a_large_atomic_changeover_is_atomic` in `tests/e2e/test_asked_for.py`, which fails on 0.3.0.
