# N2520 and N2521: real frames on plants that declare too little jitter

Both were found with `bench/gpu/beside_batcher.py`. [Late frames](../late-frames.md) has the runs.

**N2521.** With no jitter declared, each hop began when the one before it ended. Over links between agents no real frame is ever that quick, and a grant on trial may go neither early nor late. So the chain stayed `admitted`, and all its frames were `late`.
Such chains now get [default waits](../spare-time.md#default-waits). The tests are `DefaultWaits.*`.

**N2520.** 34 cameras were put at once, with batches whose pictures cross one link together. That link allowed 0.75 ms, and most pictures took longer. The server's agent shed five chains, which missed 7% of all frames.
It no longer shows: three runs with 34 cameras and one with 36 missed no frame. We never traced it, and it has no test, so we cannot say which change ended it.
