# N166: a protected chain whose camera skips stayed on its fallback

An independent tester that is a model found it. It came with the fix of N65. After a failure the chain was not protected again until the camera sent.

**Cause.** Skipped periods proved only a displaced chain's repair, and a chain on its fallback is not displaced.

**Fix.** A trial's length of skips also proves a grant of the same spec while an older fallback is bringing them to the sink, or no older grant is. The second is for
a graph that has lost one sink.

**Test.** `Changes.AChainLeavesItsFallbackThoughItsCameraSkips` in `agent_test`.
