# N1654: a revoked token read further pages at a controller that was cut off

**Found by** an independent tester, which is a model.

**Cause.** A later page comes from a kept list, and so needed no read of the log.

**Fix.** For a named token the controller catches up first, as for any other read.

**Test.** `Readers.N1654…` in `api_test`.

**Cost.** A round trip to the leader for each such page.
