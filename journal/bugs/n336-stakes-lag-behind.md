# N336: a restarted controller decided otherwise than the others

**Found by** an independent tester that is a model. The fix of [N281](n281-dead-node-in-doubt.md) caused it, and it was never released.

**How it showed.** A node with two cables died, and both its switches' agents lost the controllers. A follower that had loaded a snapshot from then answered 200 to a put that the others never made, and then exited.

**Cause.** Who waits for room is an index. It was brought up to date for the chains on a part that changed, but worked out afresh from a snapshot. A chain's stake had come to depend on a switch that is on none of its paths.

**Fix.** The index lists every chain that has lost a path. All are weighed again when an agent goes out of touch or comes back, and when the plant changes. By reading, two more could lag, and are mended
too: a chain whose failure is on none of its grants any more, and a timed change that has lost its path when the feature version is raised.

**Tests.** `tests/ledger/stakes_test.cpp`, for the witness and the plant. The two from reading have none.

**Cost.** One more pass over the displaced chains for such a verdict.
