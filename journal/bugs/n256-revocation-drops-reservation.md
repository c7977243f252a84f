# N256: a revocation threw away a timed change's healthy grant

**Found by** an independent tester that is a model, also in 0.3.0.

**How it showed.** A chain's running spec was revoked. Its timed put was ready on another node, and lost that too if the node was cordoned, or if only its fallback had died.

**Cause.** After the revocation the upcoming grants were booked again only if all of them passed the test for new grants.

**Fix.** Each is booked again unless a part of it is silent. A fallback goes with its grant.

**Tests.** `TimedTest.ARevocationLeavesItsGrantOnACordonedNode` and `AndOneWhoseFallbackHasDied`.
