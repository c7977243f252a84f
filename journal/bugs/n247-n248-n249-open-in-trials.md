# N247, N248, N249: three ways in which a trial or its undo still goes wrong

**Found by** an independent tester that is a model, in the retest of the last fixes. Each shows on 0.3.0 too. All are open, with no attempt yet, and their causes come from reading.

**N247.** A line gave results under one spec, while a put waited for a new camera's program. An atomic changeover retired the line, and was undone. The line came back with only the waiting
spec, and gave no results. If the changeover had given it another model, that one kept the frames. Since [N243](n243-undo-drops-a-confirmed-spec.md)'s fix, `member_for` records the confirmed
spec and not the one that had the frames. It needs both. The simulation's `check_undo` has the same blind spot.

**N248** has [a page of its own](n248-false-alarm-drops-way-back.md), with its fix.

**N249** has [a page of its own](n249-n240-spared-stage-untried.md), with its fix.

Each has a test in `agent_test` that is marked with its number.
