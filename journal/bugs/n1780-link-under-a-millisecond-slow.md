# N1780: a link that was under 1 ms too slow stayed `healthy`

**Found by** reading, beside [N1603](n1603-slightly-slow-link.md). A repair whose every frame was late there stayed `displaced`.

**Cause.** Such a delay was never blamed, since a host's own stack can take that long.

**Fix.** It degrades the link once it has made five frames miss in quick succession, and was at least half of their delay. Whoever causes it, the link cannot bear those chains, and another may.

**Test.** `RealDelay.SoIsOneThatIsLessThanAMillisecondSlower` failed before the fix.

**Cost.** A plant that declares less delay than its hosts' stacks take gets `degraded` links where it had only late frames.
