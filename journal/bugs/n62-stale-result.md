# N62: a stale result was told as good

An independent tester that is a model found it. After a repair to a later phase, results that were 139 ms old reached the PLC as good, against a
deadline of 40 ms.

**Cause.** While two grants exist, the camera has one turn in a cycle, for the earlier release, and both carry that picture. The sink's agent named
the result by the picture, but took its deadline from the grant that brought it.

**Fix.** The deadline counts from the picture's release. A copy that keeps to its grant's times and misses that deadline is told as `late`, and
counted as `no_grant`, since `jitter` would be no lost cycle. It still shows that its grant works, or a grant with a later phase could never start.

With only that, the simulation lost a cycle in moves (seeds 54 and 78), where stale results had hidden it. A new grant with an earlier phase took the
camera's turn and was then withdrawn. And a camera that heard late of the old grant's end had already had a turn for it. So the turn now stays with
the old grant until that is told to stop, and a new one with an earlier phase proves itself on the picture of the cycle before. From feature version
3, the old grant of such a move is held half a second longer. My first version left it the turn for that time too, which cost cycles when its program
was sick (seeds 123 and 171).

A repair has the turns as soon as it runs, or its chain would be `running` and late until the old path's verdict (seed 373). And two grants that share a link's
slots share its bytes only if they carry the same picture (seed 294).

**Test.** `AResultIsJudgedFromTheReleaseOfItsPictureWhicheverGrantBringsIt` and `ABrokenGrantWithAnEarlierPhaseCostsTheOldOneNothing` in `agent_test`.
`TheSinkSeesEachInstanceOnceWhateverThePhases` stopped its old grant with no notice, and took a result of 13 ms as good for a deadline of 10 ms. It
now gives two periods' notice, and checks each result's age.

**Cost.** A repair to a later phase misses the cycles until it runs, which were wrong answers before. A move that changes an attached
chain's phase takes half a second longer.
