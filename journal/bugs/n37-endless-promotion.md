# N37: an endless promotion stopped all lesser repairs

**Found by** an independent tester that is a model.

**How it showed.** A protected chain's node died while its camera's agent was out of touch. The leader logged a thousand promotions a
second, and no drain, escape or new protection was made. `what-if` never answered.

**Cause.** The promoted grant was stranded from birth and dropped at once. The queue never parked a final need, and served only its first
class.

**Fix.** No promotion is proposed over an agent that is out of touch, and the chain is parked until something changes. Any other final step
that changes nothing rests for 20 ms, in which the other classes have their turn. In a rehearsal no time passes, so it ends there.

**Tests.** `OutOfTouch.*`.

**Cost and limits.** A step that changed nothing is not parked for good, since it may only have been lost on its way into the log.
