# N1601: one cut cable closed both of two servers

**Found by** an independent tester, which is a model.

**It showed** as a chain that was revoked beside an idle host which pinged both its devices.

**Cause.** The one way between two servers cannot tell their cables apart, so both were `doubted`. No ping counted for its host's own cable, since a wrong clock also stops keep-alives and lets pings through.

**Fix.** An agent now reports a loss of 100% on a way on which nothing arrives, which a wrong clock does not cause. Among parts that the keep-alives cannot tell apart, such a host's cable is left out if its pings are answered and another part has no pings. It is then `unwatched`, and takes grants.

**Rejected.** The offset in a report cannot stand for a wrong clock, since healthy agents already differ by more than `clock_error_us`.

**Test.** `AChainMovesToTheOtherOfTwoServersWhenACableIsCut` in `tests/simulation/one_switch_test.cpp`. `PingsDoNotOpenTheCableOfAHostWhoseClockMayBeWrong` keeps the old caution.

**Cost.** If a host's firewall drops keep-alives, and the only other server hosts no device, the other's cable is blamed. Agents of 0.5.0 never report that loss, so the fix needs the new agents.
