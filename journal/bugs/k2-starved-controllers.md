# K2: starved controllers held one election after another

**Found by** a burst of changes on a host that withheld much time, and [repeated in simulated time](../bursts-and-elections.md#k2-and-k27-in-simulated-time).

**How it showed.** All three controllers ran and stood still by turns, for up to 400 ms each. In ten seconds they began up to six terms.

**Cause.** A follower gave its leader up after 180 ms, and a leader its followers after 360, though each member knew that its own host stalls for longer. The next leader was no better.

**Fix.** A member adds twice its own longest recent stall to those waits, up to 600 ms. It does so only for a peer whose messages say that it ails too, so the death of a sound leader is noticed as soon as before.
For a second after an agent has reported a silence, a follower adds nothing.

**Test.** `Management.ControllersThatAreStarvedAlikeHaveAtMostOneElection`, which was marked. It has 16 seeds, and sends no changes. The first burst was not run again.

**Cost.** If a leader dies while both it and a follower are being stalled, the election can come up to 0.6 s later. While a failure is being reported, such controllers still hold elections as before.
