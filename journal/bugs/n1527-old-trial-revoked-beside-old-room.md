# N1527: an old trial threw a healthy way back away

**Found by.** An independent tester, which is a model.

**How it showed.** A trial had been open for a minute when the node of an untried spec failed. The chain was committed and revoked, and `cancel` could not bring it back.

**Cause.** A lost place that could not abort the change committed that chain, as in N1526.

**Fix.** The new version is revoked, and stays in its change beside the old one. The change needs attention, and `cancel` works. With `readmit` the trial goes on when there is a place again.

**Test.** The two tests of `OldTrial`. They were seen to fail without the fix. `change_search` had relied on such a change committing itself. It now has an operator who cancels just that kind, and still demands that every change ends.

**What went wrong on the way.** The report proposed to leave the version displaced. That would have broken the two seconds.

**Cost.** A chain that says `revoked` can run again by a cancel, as well as by a put.
