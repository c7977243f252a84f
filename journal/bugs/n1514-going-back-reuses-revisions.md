# N1514: going back from an upgrade used revisions again

**Found by** an independent tester, which is a model.

**How it showed.** A watcher got no 410 after the way back, and a stale `If-Match` overwrote a change.

**Cause.** The manual had every controller start from its old copy, with its old epoch.

**Fix.** The steps have the old release's `recover`, which begins a new epoch. The way back to 0.5.0 is a restore, which does too.

**Test.** None in CI, since the steps run the old release's programs.

**Left.** An old release cannot tell that its directory was put back, so whoever skips the step still meets this.
