# N2381: a longer period that was taken back in time still stopped the line

**Found by** an independent tester, which is a model. It needs no fault. Release 0.6.0 has the same rule, but refuses the tester's puts, so it was not seen there.

**How it showed.** A put gave a join of two cameras a period of 200 or 400 ms in place of 100 ms, and was cancelled or superseded shortly before its instant.
The cameras had no turn, and the PLC no word, for one to three cycles, though the new spec never had a frame. In the simulation, a spec of 1 s that was cancelled 0.95 s ahead cost nine cycles. With another phase it had one frame instead.

**Cause.** The ledger took an abort to be too late once the instant was nearer than 0.1 s and the *longer* of the two periods, since a camera has its turn a period ahead. It then ordered a pause until the slow spec's next cycle.
An agent with all of the cameras leaves such a pause out. Cameras in two agents cannot, since neither knows whether the other has heard.

**Fix.** A camera gives a slower spec its first turn only after the old spec's last (`first_turn` in `dispatch/camera_turns.h`). So if each source of the new spec is one of the running spec, on the same host, an abort needs only 0.1 s and the *old* period (`waits_for_last_turn` in `ledger/candidate.cpp`).
The old term then stays whole, as after any early abort.

| Option | Against |
|---|---|
| The same, only if the new spec would have no frame before the way back | One more condition, and a spec that was cancelled in time would still run. |
| Each camera leaves the pause out by itself | One that hears late has switched, and the join then lacks an input. |
| Go back at the old spec's next cycle, also after a later abort | A camera takes a version as begun a whole period ahead, and would send its frame all the same. |

**What is left.** An abort in the last 0.1 s and one old period still runs the slow spec until the start of one of its cycles. So does an earlier one, within the longer period, if the spec has a new camera or another host for one.

**What I got wrong.** I first staged the superseding put at the same times as the cancel. But a put waits a second for an armed change to end, so the slow spec had rightly taken over by then.

**Tests.** `SlowSpecTakenBack` in `tests/simulation/early_abort_test.cpp`; all nine fail without the fix. With real processes on a busy machine, 7 of 10 such cancels cost cycles before, and 0 of 25 after.
