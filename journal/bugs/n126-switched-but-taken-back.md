# N126: the page said "Switched" of a changeover that did not hold

**Found by** an independent tester that is a model, on 0.3.0.

**Cause.** The card asked the history once, for one chain, and before its trial was over.

**Fix.** It follows all the chains that switched, names those that were taken back or revoked at the switch, and asks again when the ledger has changed.

**Test.** `Trials` in `tests/e2e/test_told_truly.py`, in a browser and with real programs.

**Cost.** For ten minutes after a switch, an open page reads the history since then at most every 3 s.
