# N1514: going back from an upgrade used revisions again

**Found by** an independent tester, which is a model.

**How it showed.** A watcher got no 410 after the way back, and a stale `If-Match` overwrote a change.

**Cause.** The manual had every controller start from its old copy, with its old epoch.

**Fix.** The steps have the old release's `recover`, which begins a new epoch. The way back to 0.5.0 is a restore, which does too.

**Test.** None of the steps in CI, since they run the old release's programs. `test_open_restores.py` shows the cause with this release, and is expected to fail.

**Left.** An old release cannot tell that its directory was put back, so whoever skips the step still meets this. So does the tester's script, which has the earlier steps.
That cannot be fixed: every disk then has the very bytes of a cluster that was merely stopped, and the program that reads them is released. Spoiling the copy, so that only `recover` opens it, would not reach the copies that 0.5.0 has made,
and a lone controller could not open it at all.
