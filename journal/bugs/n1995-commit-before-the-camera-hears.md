# N1995: after an early commit, delivered cycles count as lost

**Open.**

**Found by** the simulation, in `--seed 210004095 --controllers 5 --zones --with protection`, once an operator's commit was no excuse there any more.

**It shows** when a move takes a chain to another sink, its camera's agent hears late of the instant, and an operator commits before that agent has confirmed. The old sink has got each frame meanwhile, but the new one counts those cycles as lost.

**Cause,** from the trace. A source that switches late says so in its confirmation, and the new spec is then due from that time. A commit does not wait for that, and makes it due from the instant that was named.

**Not tried.** The time until the confirmation could be an interlude, as after a late abort.

**Test.** `TracedSeeds.N1995…` is an expected failure.
