# N95: a changeover that was made got 401

**Found by** an independent tester that is a model, on 0.3.0. Its token was revoked while it waited, and 401 means that nothing changed.

**Cause.** Its steps never noted that the call had written.

**Fix.** As for [N88](n88-revoked-reads-later.md).

**Test.** The same test, without a key.
