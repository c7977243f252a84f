# N1683: no alert for a chain whose source was in a restart loop

**Found by** an independent tester, which is a model.

**How it showed.** The chain gave no result for 100 s, and `HollowmereChainStopped` never fired.

**Cause.** Prometheus times each set of labels apart, and the problem's `kind` changed every 15 s.

**Fix.** Each alert that waits and covers several kinds is taken by job, subject and name.

**Test.** `test_health.test_n1683_*`.

**Cost.** Five alerts have lost their label `kind`.
