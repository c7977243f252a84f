# N140: a forked helper kept its parent's place after `hm_close`

**Found by** an independent tester that is a model, on 0.3.0. The source could not attach again until its old connection counted as hung, and 22 frames overran.

**Cause.** `hm_close` only closed the socket, of which the helper had a copy.

**Fix.** The process that attached also shuts the connection down. A child that closes does not. Programs get the fix when they are compiled again.

**Tests.** The two on forks in `tests/attachment/spares_test.cpp`.
