# N2263: chains were revoked though a degraded link led to room

**Found by** the campus on separate machines. A lost room revoked 3,570 chains where `schedule` revokes none, while hundreds of links were `degraded`.

**It showed** on two halls with one trunk. The trunk was lossy for a moment and then perfect, and a server died. All 10 of its chains were revoked, while a bystander on that trunk got 1,001 of 1,001 cycles.

**Cause.** A degraded link was a last resort only for a chain that had been on it.

**Fix.** At its final verdict any chain may take a degraded link or way (`ledger::may_take_degraded`). Sound room still comes first, and the chain leaves again when it can.

**The rule for attached chains.** Real frames may never get across such a link, so a repair that brings no result counts as failed after 1.5 s and its start-up.
A first patch simply opened the links, and such a chain was then repaired for ever: each failed repair was a new displacement, with a new 1.5 s.
Now it may take one only while its failure *lasts*, which means a silence, and only until that failure's last try. A degraded link is no silence, so each real failure gives one try.
That needs no stored field, and it replaces the list of links that a chain was on.
[N3026](n3026-failure-that-ended-too-soon.md) later gave that try to a failure that has ended too.

**Tests.** `*N2263*` in `tests/repair`. `NorDoesOneThatLoadsForLongerThanItsTwoSecondsGetASecondTry` holds the rule where the first displacement has run out.

**Cost.** Among its last resorts a chain does not choose: it may take a degraded link where a lower priority's repair could have given way.
