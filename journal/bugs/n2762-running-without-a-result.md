# N2762: a running chain got no result for minutes

**Found by** the sinks' records of [the hosted campus on separate machines](../where-the-time-goes.md#the-hosted-campus-on-separate-machines). Of 1,569 attached chains, 67 times one was `running` for over 20 s with no result, and once for 290 s.

**Wrong guesses.** Most had a low priority, so we suspected the shedder. Many came back just after the controllers had restarted, so we suspected a handover that was stuck.
`explain --misses` on a small cluster showed the cause at once: every result reached the sink's host 0.2 to 3 ms after its booking, and was dropped with 134 ms of its deadline left.

**Cause.** A grant kept its booked times while any of its programs was untested. The sink stays untested until a frame reaches it. So after a repair or a move onto hosts that were always a little late, no frame ever went on late.

**Fix.** A grant that is active, and is no candidate of a change, may go early and late at once. Nothing would go back if it failed, so its booked times have nothing to prove.

**Test.** `EarlyStarts.AChainsOnlyGrantNeedNotWaitUntilItsSinkHasHadAResult`.

**What followed (N2764).** The last run still had 26 such gaps in ten minutes, each during a move. [Now every grant goes late](../hosts-that-are-always-late.md).
