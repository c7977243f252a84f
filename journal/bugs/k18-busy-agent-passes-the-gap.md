# K18: an agent that stalls as its link dies passes `gap_us`

**It shows** when an agent stalls for 80 ms again and again, and a link of its protected chain then dies. The chain switches to its fallback, but loses more than its `gap_us`.

**Cause.** `gap_us` allows for hosts that are at most 1 ms late. Beside a host that has stalled, a node waits longer before it turns simulated frames to their fallbacks, since false switches take time and reserve.

**Test.** `OpenBugs.K18AnAgentThatIsBusyAsItsLinkDiesKeepsTheStatedGap`, which is expected to fail.
