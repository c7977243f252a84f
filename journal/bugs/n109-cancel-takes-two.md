# N109: `cancel TIME` took back two changeovers

**Found by** an independent tester that is a model, on 0.3.0. Two lines were each set with `--at +10m`. The exact time of one cancelled both.

**Cause.** Times were compared as they are shown, to the second, and every match was cancelled.

**Fix.** An exact match wins. A time in whole seconds matches within that second, if only one does. Otherwise the command lists the exact times and
changes nothing.

**Test.** `test_cancel_takes_back_one_changeover` in `tests/e2e/test_asked_for.py`, which fails on 0.3.0.
