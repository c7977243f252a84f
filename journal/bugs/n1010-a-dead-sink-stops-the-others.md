# N1010: a protected graph that lost one sink gave the others nothing

**Found by** an independent tester that is a model, in a record of real processes on passive switches.

**How it showed.** The host of one sink died. From 0.3 s later the other sink heard only `lost`, for as long as the failure lasted. The status said `running`.

**Cause.** The silent way to the dead sink started the fallback of the edge node, which worked. The fallback took its twin's pacer. The new grant without that sink took the pacer
back, but it shares the old grant's run, and so only named a frame that was no longer sent.

**Fix.** Only a line's fallback takes over a pacer. And the newest claim on a pacer picks the way, on which all grants then send.

**Wrong guess.** The second rule alone brought the results back, but two frames were late. A fallback that starts periods late meets the later frames of the first way in their one pacer.

**The same cause** cost a chain with state and `zone` protection a dozen frames in 90 s. A false alarm at one sender sent the frame to one node and the state to another.
I inferred that from the hop of its misses. With the same seed it lost none outside a stall after the fix.

**Tests.** `Paced.AProtectedGraphThatLosesASinkGoesOnForTheOther` and `Pacers.ASuccessorOnTheFirstWayGivesItsPacerBackToTheFirstGrant`.

**Cost.** On passive switches, a protected graph or chain with state books its rate twice on the links that its grant and its fallback have in common, such as its camera's cable. I did not measure how many chains that costs.
