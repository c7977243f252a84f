# N1641, N1642: a small plant file stopped every controller

An independent tester, which is a model, found it.

**How it showed.** A passive switch with 60,000 servers kept all controllers choosing probes, again after a restart (N1641). Hosted devices that were 3,000 switches from their hosts took each to 2.5 GiB (N1642). A what-if's plant of 2 billion slots filled one's memory (N1643).

**Cause.** Only what a file lists had limits, and not what is derived from it.

**Fix.** `PlantLimits` counts parts before a `Plant` is made, and then counts the stretches' links and the probes' steps, stopping at the limit. It applies where a plant is offered. Loading never asks it, and a stored plant raises each limit to its own size.

**Test.** `PlantLimit.*`. They use the new interface, so it was the testers' scripts that failed before.

**Cost.** The controller that gets a passive plant chooses its probes once more, before it proposes it.

**What went wrong on the way.** The first limit was 100 million steps, and ten times the passive steelworks turned out to take 98. It is now 150 million. The site with passive switches takes 250 million and 21 s, and is refused.

**What was left.** Each controller chose the probes on its main thread. That took 0.17 s of processor time for the passive steelworks, 1.3 s for the passive campus, and 7.8 s for ten times the former.
It [now does so](n715-a-plant-change-builds-all-anew.md#an-earlier-step-the-probes) only when it starts.
