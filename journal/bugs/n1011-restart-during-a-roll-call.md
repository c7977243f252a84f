# N1011: N58 came back during a roll call

**Found by** an independent tester that is a model. The script of [N58](n58-restart-beside-cut-off-switch.md) showed it once in five runs on a busy machine.

**How it showed.** A node restarted beside a switch that was out of touch. Its chain said `running` for a second with no frames, and was revoked after 2.7 s.

**Cause.** The link takes over the node's silence only at the one verdict that ends it, and did not while a roll call was open. I found that by reading and staged it in a test.

**Fix.** The link takes over the silence during a roll call too. It only does not age meanwhile.

**Wrong guess.** I took that for the cause of the script's failure. It still fails now and then, by [N1015](n1015-neighbour-vouches-first.md).

**Test.** `Verdicts.NorDoesARestartDuringARollCall`.
