# N1609: a server that came back got a chain revoked that ran on its fallback

**Found by** an independent tester, which is a model. The camera's host had no management cable, so it could not learn the rebooted server's key, and their way stayed silent.

**Cause.** A way that is silent by itself is filed under one of its links. The ledger asked whether the fallback covered that link or its switches, while the agents go by the way's two ends.

**Fix.** For such a way, `trigger_of` also asks about the agents at the ends of the segment.

**Test.** `BadWays.LeaveAChainOnTheFallbackAroundTheAgentAtTheirEnd` failed before the fix.
