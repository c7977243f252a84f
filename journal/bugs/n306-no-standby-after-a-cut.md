# N306: one cut cable left a chain with no standby at all

**Found by** an independent tester that is a model, while it tried the fix of [N176](n176-standby-shares-a-switch.md), which caused it. No release has it.

**How it showed.** An edge node's way around a switch was cut. The chain ran alone beside an idle node, and its own node's death then cost 53 cycles.

**Cause.** The repair had got a standby there by planning both grants, and the planner now refused that pair for sharing the switch.

**Fix.** A repair takes such a pair with its mark, unless the chain has one like it already. A timed change's grants are still refused, since the mark would only hinder it again.

**Test.** `Planning.TakesAPairThatIsTooCloseRatherThanNoStandbyAndThenRests`.
