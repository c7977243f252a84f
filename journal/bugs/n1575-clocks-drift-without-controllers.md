# N1575: without controllers the agents' clocks drifted until every frame was late

**Found by** an independent tester, which is a model.

**How it showed.** The controllers were stopped, and the hosts' crystals differed by 200 ppm. After 45 s the PLC got no more results.

**Cause.** Only a controller's answer moved an agent's clock.

**Fix.** An agent that no controller has corrected for a second leans towards its neighbours, by at most 1,000 ppm ([the rule](../keeping-time.md)).

**Tests.** `Drift.N1575*` failed before, with all controllers away and with one agent cut off. `Drift.AClockThatJumps*` shows that a faulty clock drags nobody along.

**Cost.** None on the wire: the keep-alives had the timestamps already.
