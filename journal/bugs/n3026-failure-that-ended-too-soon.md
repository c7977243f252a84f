# N3026: a trunk that came back too soon got its chains revoked

**Found by** a tester that is a model, on a ring of passive switches whose links were all `degraded`. A trunk was cut for 1 s, and 13 of 18 attached chains were revoked. Cuts of 3 s on the same ring got them repaired.

**Cause.** Since [N2263](n2263-revoked-beside-a-degraded-link.md) an attached chain could take a degraded link only while the part that displaced it was silent. That was to deny a second try to a repair which had brought no result.
But the final verdict comes after about 1 s, and frees the grants. In one record the trunk was heard again 1 ms later. The search then found a failure that did not last, closed all degraded links, and revoked the chains with no try at all.
The planner's brief searches and short cuts had no part in it.

**Fix.** `may_take_degraded` now asks what it meant to ask: whether the displacement *is* a try in vain. Such a one names a link or way that is degraded, with the time of that very verdict.
A silence that has ended is older than its part's present verdict. The limit of 1.5 s and the start-up stays, and nothing new is stored.

**Test.** `EndedFailure.N3026*` in `repair_test`, for a link that comes back healthy and one that comes back degraded. Both failed before the fix. They also hold that a repair with no result gets no second try.
The tester's rig was not run again: it meets this window only in some runs.

**Cost.** If the link's verdict changes between a try in vain and the next search, the chain gets one more try.

**Not changed.**
- `readmit` takes no degraded link, so a chain that is revoked stays out until a way is well, which took 87 s here. Only a repair has a last try. A readmitted chain that got no result would hold its room for ever.
- A repair that brings no result in time is still revoked. The records have a few such revocations, 1.5 s after a cut of 3 s.
