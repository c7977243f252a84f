# N2720: a hosted camera's picture was copied only at its call

**How it showed.** With 32 hosted cameras the lane stood still for 1 to 1.5 ms before each batch, and a sound model was judged as overrunning.

**Cause.** A frame from another agent is gathered straight into its stage's memory. One from a program on the same host was copied there at the call, at about 0.1 ms for 262 kB. A stage's run time counts from the call.

**Fix.** The copy begins when the frame reaches its stage's node. A call that finds it unfinished waits for it as before. A copy that nobody takes is let go at the frame's deadline.

**Tests.** `LargeFrames.ThatWereCopiedAhead*` and `LargeFrames.AreNotCopiedAgain*`.
