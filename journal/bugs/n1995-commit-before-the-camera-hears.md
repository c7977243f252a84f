# N1995: after an early commit, delivered cycles counted as lost

**Found by** the simulation, in `--seed 210004095 --controllers 5 --zones --with protection`, once an operator's commit was no excuse there any more.

**How it showed.** A move took a chain to another sink, its camera's agent heard late of the instant, and an operator committed before that agent had confirmed. The old sink had got each frame meanwhile, but the new one counted those cycles as lost.

**Cause.** A source that switches late says so in its confirmation, and the new spec is then due from that time. A commit did not wait for that, and made it due from the instant that was named.

**Fix.** Such a commit leaves the duty with the former sinks, as the trial would have. It passes when a source says where it has switched, when all have confirmed or failed, or with the chain's next change. This needs feature version 5.

**Not chosen.** To move the new duty afterwards would come too late for counts that have been shown.

**Test.** `TracedSeeds.N1995*` was marked before. The simulation's rule for the earliest end of a duty knew of a late switch only in a trial, and refused two seeds. It now has the same bound for a duty that outlasts the commit.
