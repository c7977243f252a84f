# N272: `If-Match` did not guard a chain's second change

**Found by** an independent tester that is a model. A changeover retired and put one chain. A colleague's edit made the retire stale, and the put then overwrote the edit.

**Cause.** A change that followed another of its chain had no condition.

**Fix.** It needs the chain as the changeover's last change that was made has left it, or else as it was at the named revision.

**Test.** `HoldsEachLaterChangeOfAChainToWhatItHasLeft` in `tests/api/changeover_test.cpp`.
