# N238: a draining standby was weighed without its twin

**Found by** an independent tester that is a model, in the retest of [N198](n198-draining-spec-passes-the-gap.md), whose fix had caused it.

**How it showed.** When a standby's node was drained, a chain with two running twins said `protection_missing` and a long `gap_us` for one deadline.

**Cause.** The frames on a draining grant counted as lost with its node, though the twin that stayed had them too.

**Fix.** That twin and its fallbacks count.

**Test.** `WaitingMove.ATwinThatDrainsBesideOneThatStaysCostsNoProtection`.
