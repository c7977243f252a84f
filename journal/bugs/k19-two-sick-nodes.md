# K19: two sick nodes passed for a bad camera

**Found by** reading, when [the rule](../sick-programs.md#whose-fault-is-a-failed-frame) was written.

**How it showed.** A stage failed on the chain's node and on the one that it tried next. The chain stayed for 30 s with no result, beside a third node that was sound.

**Cause.** Failures of the same frames on two nodes cleared both at once.

**Fix.** If the program has a third copy that is sound, they do so only 2 s after the second began to fail, or when the third fails too. While the chain's grant on that third node is still starting, the 2 s do not run out.

**Tests.** `SickPrograms.AThirdNodeIsTriedForAMomentBeforeTheFramesAreBlamed`, `SickPrograms.OneThatIsSlowToStartIsWaitedFor`, `test_sick_programs.test_a_chain_finds_the_one_sound_stage_of_three`.

**Cost.** Bad frames try one more node, and are named up to 2 s later. Three sick nodes cannot be told from a bad camera, so the chain then waits 30 s for its next try. Meanwhile it says that it is `failing`.
