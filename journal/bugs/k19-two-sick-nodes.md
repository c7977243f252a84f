# K19: two sick nodes passed for a bad camera

**Found by** reading, when [the rule](../sick-programs.md#whose-fault-is-a-failed-frame) was written.

**How it showed.** A stage failed on the chain's node and on the one that it tried next. The chain stayed for 30 s with no result, beside a third node that was sound.

**Cause.** Failures of the same frames on two nodes cleared both at once.

**Fix.** If the program has a third copy that is sound, they do so only 2 s after the second began to fail, or when the third fails too.

**Tests.** `SickPrograms.AThirdNodeIsTriedForAMomentBeforeTheFramesAreBlamed`, `test_sick_programs.test_a_chain_finds_the_one_sound_stage_of_three`.

**Cost.** Bad frames try one more node, and are named up to 2 s later. With three sick nodes, or a stage that takes longer than that to start, the chain still waits 30 s.
`SickPrograms.OneThatIsSlowToStartIsWaitedFor` shows the second, and is expected to fail.
