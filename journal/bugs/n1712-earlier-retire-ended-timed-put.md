# N1712: a retire ended a timed put that was set after it

**Found by.** An independent tester, which is a model.

**How it showed.** While a changeover replaced `day` by `night`, the way back was set for a time. At that time only `night` was retired, and the line had no chain. N1713 is the same with the spec of `day` unchanged.

**Cause.** Committing a retire took the chain out of its timed change, whichever was asked for first. In N1713 the timed put also counted as met, as in N1539.

**Fix.** The later wish holds, so the timed put adds the chain again. For a chain with state such a put is refused, since the end of the open change would decide whether its state goes on.

**Test.** The two `Changes.N1712…`. They were seen to fail without the fix.

**Cost.** That refusal.
