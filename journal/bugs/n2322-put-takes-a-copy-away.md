# N2322: a put could take a state's copy away, and no status named a chain without one

**Found by** an independent tester, which is a model. It came with the fix of [N2093](n2093-no-way-back-after-a-late-copy.md), and release 0.6.0 has it. Only chains that 0.5.0 has admitted were affected.

**Cause.** Such a chain may do without [its copy](n1331-both-copies-on-one-machine.md), so that its undo files work. If a spec had no time for the copy, admission took the copy off and answered 200. One loss of power then ended the state.
Reading found two more ways: a spec whose last stage no copy can follow, and one that brings the stage back to its sink's host.

**Fix.** A put that would leave on one machine a state that is now on two is refused with `needs_interrupt`, like every other put that harms a state. `status` names each chain whose state is on one machine, as `without_state_copy`.

**Option that lost.** Refusing it for good would be simpler, but would bring N2093 back.

**Tests.** `PinnedTrackerOfAnOlderRelease.N2322*` in `tests/simulation/state_copy_test.cpp`, and `Attention.N2322*` in `tests/api/summaries_test.cpp`.
