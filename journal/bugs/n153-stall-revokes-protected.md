# N153: a stall of 150 ms on another node got a protected chain revoked

**Found by** an independent tester that is a model, on 0.3.0.

**How it showed.** Two chains shared a spare. One's node died, and the other's was `suspect` just as that became final. The first chain was revoked,
and the spare stood idle.

**Cause.** A promotion yielded to any carrying fallback with as good a claim, and gave up at once. So among equals the later failure won, even a false one,
while the agents favour the earlier.

**Fix.** From feature version 3 on, only a better claim stays. The chain keeps its fallback and tries again while that rival's verdict is open, and until
1.5 s after the later of the two failures, since the rival may get a place of its own.

**Tests.** `SharedSpare.AnEqualWhoseNodeFallsSilentLaterDoesNotKeepIt` and `InDoubt.*` in `tests/repair/reserve_test.cpp`.

**What did not work.** On paper, waiting alone: two equals with real failures would each wait for the other. And the queue first tried a waiting
promotion again without a pause, so the fix needs the rule that a step which changes nothing rests.

**Cost.** A chain that loses to a real failure is revoked later, and says `running` until then. Each try is a log entry, at most every 20 ms.
