# N2520 and N2521, open: real frames on plants that declare too little jitter

Both were found with `bench/gpu/beside_batcher.py`. Neither has a test of its own. [Late frames](../late-frames.md) has the runs.

**N2520.** 34 cameras are put at once, with batches whose pictures cross one link together. That link allows 0.75 ms, and most pictures take longer. The server's agent sheds five chains, which miss 7% of all frames over the next seconds, while the others' late frames are saved.
We infer that the grants on trial, which cannot go late, lose the frames that start the shedding. It did not show with 32 cameras, or with more jitter declared on that link.

**N2521.** With no jitter declared, each hop begins when the one before it ends. Over links between agents no real frame is ever that quick, and a grant on trial may go neither early nor late. So the chain stays `admitted`, and all its frames are `late`.
`explain` calls the proof unmeasured. Declare a profile, such as that of `measure-host --pauses`.
