# N850: a clock that came from one slow answer stayed behind

**Found by** seed 71004834 of the simulation.

**Cause.** An answer bounds plant time from both sides, and an agent takes the lower bound. So its first clock is behind by the time that the answer took. Only a quicker answer corrected that, and an agent that had lost the controllers got none.

**Fix.** A keep-alive that arrives before its own stamp is another lower bound. The agent follows it if it is more than 1 ms ahead, and lies within the upper bounds of all answers since the clock's last step.
A `Welcome` has no echo, so its upper bound comes from the time at which the agent chose that controller.

| Option | Verdict |
|---|---|
| Serve only after a quick answer | A plant whose management network is always slow would never start. Not built. |
| Follow any neighbour that is ahead | One clock that jumps would move all others. Not built. |
| Follow neighbours only while no controller answers | Frames would be late until the loss is noticed. Not built. |
| **Follow them within the answer's bounds** | Chosen. A wrong neighbour can make the clock no more wrong than the slow answer could. |

**Tests.** `PlantTime.AClockFromASlowAnswerIsCorrectedByTheNeighbours` was off by 6, 60 and 150 ms, and is now within 0.5 ms. The next test adds a neighbour whose clock has jumped.

**What failed.** I first took the bound of the last answer alone. In `--with attached move --seed 90`, a paused controller answered after 0.2 s, and an agent with a good clock then followed a neighbour that was 7 ms ahead.
`PlantTime.NoNeighbourMovesAClockThatHasHadAQuickAnswer` has that case.

**What is left.** Agents that all start on slow answers agree with each other, and are behind plant time together.
