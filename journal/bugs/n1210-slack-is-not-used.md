# N1210, K32 and K47: a slow call or a stall costs frames whose deadlines have time left

If one call in 50 takes 6 ms too long, four chains miss about 6% of their frames, with 17 ms of slack on a lane that is 70% idle. The call breaks its declaration, so no promise is broken. An agent that stalls past its declared jitter loses frames in the same way (K32).

**Cause.** A turn and its result have only their booked times.

**Fix.** [Late frames go on](../late-frames.md) in room that no other frame can claim, and a late answer is taken while it is of use. A turn that starts too late for its own booking waits for free room, and so no longer overlaps the next (K47).

**Tests.** `OpenFrames.ASlowCallOnAnIdleLane*`, `OpenFramesWithWaits.ATurnThatStartsLate*` and `OpenOutages.ABusyHost*`. The last had a deadline of 5 ms for a stall of 3.3 and a job of 1.8, and now has 7.

## An earlier try

An agent that woke too late for a frame's slots looked for the first time on that lane or link which no other grant, fallback or late frame could want. It moved the frame there, by at most half a period, since a sink waits no longer.
The frame's age told the next agent that it had been put off, so that one did the same, and no format changed. That took about 230 lines.

| Scene | Before | With it |
|---|---|---|
| Real processes on a busy machine: two chains of 60 ms, 3 ms of declared jitter, and the edge's agent stopped for 10 ms in every 97 | 121 of 970 missed (one run) | 68 and 65 of 970 |
| The rig, with a host that wakes 0.2 ms after the next hop's last chance | Nearly all missed | None |
| `OpenOutages.ABusyHost*` | Fails | Fails, with 9 of 478 missed |
| `OpenFrames.ASlowCall*` | Fails | Fails |

The other tests of the agents, the simulation's scripts and 220 seeds with attached chains passed.

**Why it was not kept.** It halved the misses where the promise needs a hundredth of them, and what the real run still missed was not traced. It left out joins, stages with state, fallbacks and shared slots, whose times several frames have in common.
And it let frames into unbooked time with nothing but its own search to protect other chains, which no test yet attacked.
In the marked test a stall that begins at the stage's slots leaves less than the stage's booked time before the deadline, so no such search can pass it.

**A slow call** needs more. Its answer would have to be taken after `finish_by`, but that time also decides when a program has overrun, hangs or fails its trial. Moving it would make a program that uses all of its time always late. This was not built.
