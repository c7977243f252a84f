# N1814: the retry of an accepted timed changeover got 400 after the upgrade

**Found by.** An independent tester, which is a model.

**How it showed.** Release 0.5.0 had accepted a keyed, timed retire and put. After the controllers' upgrade its retry got 400, while the change was armed.

**Cause.** The fix of N1545 refused the pair before the key was looked up.

**Fix.** With a key, the refusal goes through the ledger, which answers a retry with its first decision.

**Test.** The second half of `Changeover.N1545…`, which was seen to fail without the fix.
