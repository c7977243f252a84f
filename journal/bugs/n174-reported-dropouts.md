# N174: a link that dropped out for 48 ms each second kept its chains

**Found by** an independent tester that is a model, while it tried the fix of [N54](n54-bursty-link.md).

**How it showed.** After a few false alarms elsewhere, the link was only `held`. Its chain had 95% of its cycles on time, beside an idle path.

**Cause.** A gap that the agent had reported as a silence was no dropout, since the chains were to leave on `suspect`. But the leader had learned to wait longer than that gap.

**Fix.** Every gap that is too short for `down` counts as a dropout, reported or not.

**Test.** `Injected.SoIsOneWhoseDropoutsAreLongEnoughToBeReported`. In the tester's script the chain now leaves, and 1,511 of its last 1,511 cycles were on time.

**Cost.** A link that flaps in such short gaps is `degraded` from about the fourth on, where it was `held`.
