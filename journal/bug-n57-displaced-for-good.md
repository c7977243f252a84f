# N57: in a blackout a chain stayed displaced, and never said unheard

**Found by** an independent tester that is a model.

**How it showed.** One agent died 150 ms before all the others. Its node stayed `suspect` for good.

**Cause.** A link with no witness left keeps its verdict, and a node was never better than its best link. So it could not become `unheard`.

**Fix.** `unheard` outranks a doubt about the node's links that is not final.

**Test.** `Verdicts.ANodeThatDiesJustBeforeTheWholePlantIsUnheardLikeTheRest`.

**What is left.** If the witnesses of a suspect link only lose the controllers, and most of the plant is still heard, the link stays suspect until one of
them is back. Letting it fail with age would revoke chains on the word of an alarm that may have ended. `tests/known/test_open_health.py` shows that.

**Cost.** None.
