# N1041: a sink is not told that a state began anew

Mended. Found by [a check from outside](../checking-real-frames.md).

**Symptom.** After a boot, the sink's program attached later than the first result. It heard small counts again, and no `state_reset`.

**Cause.** Each program compared the state's beginning with its own first result. That also fails in a new cluster, whose time is earlier.

**Fix.** The keeper holds the news, in its file too, until a program has taken a payload with it. A program that dies with that payload in hand makes the next one hear it again.

**Test.** `test_a_sink_that_attaches_after_a_reset_is_told_of_it_and_the_next_one_is_not`.

Seed 358 of `simulation --states --with attached` showed a relative. A late copy of a first frame got the state that this frame had left, and was told that it began anew. A turn is now told so only if it gets no state.
