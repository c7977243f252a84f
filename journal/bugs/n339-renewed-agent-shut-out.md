# N339: an agent that had been renewed was shut out all the same

**Found by** an independent tester that is a model. It came in with the fix that lets neighbours shut out a revoked agent, and was in no release.

**How it showed.** An operator renewed an agent's certificate and revoked the old one at once. The controllers then lost their majority. Three seconds later the agent's chains stopped, and they were revoked afterwards.

**Cause.** The ledger learns a new key only from a new connection. The neighbours' three seconds ran on while no controller could have told them of one.

**Fix.** That time now runs only while a controller serves the neighbour, and the neighbour's own stall does not count.

**Tests.** `RevokedNeighbour.*` and `ShutOut.*` in `agent_test`. The tester's script passes with the majority lost.

**Cost.** A neighbour that has no controller shuts a thief out only once it has one again.

**What is left is a limit.** If only the renewed agent loses the controllers just then, it is still shut out. Once the key is revoked, no fix is possible:
nobody has seen a new key, so the cluster hears just what it would of a thief. The command could put the revocation off until the new key has been seen, but it cannot know that one is coming, and so would
delay every revocation of a stolen key. So `certificate revoke` says whether a controller has seen a newer key, and the manual says to wait for that.
`test_certificates.py` checks both answers.
