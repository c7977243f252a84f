# N82: a change that was taken back marked a sound model as failing

An independent tester that is a model found it. After a spec with too small an `out_bytes` was taken back, its model took no chain for 30 s.

**Cause.** The spec releases a few more frames after its trial has ended, and those were no longer excused.

**Fix.** A grant that drains towards an instant counts as tried.

**Test.** `FullLane.NoFrameOfASpecThatIsTakenBackIsHeldAgainstItsProgram` in `agent_test`.
