# N38: a short absence of an agent revoked a chain whose repair was loading

**Found by** an independent tester that is a model.

**How it showed.** Three seconds into a load of eight, the camera's agent was out of touch for 1.4 s. The chain was revoked.

**Cause.** The grant counted as stranded, the first failure was long final, and the wait for doubt had shrunk to 270 ms.

**Fix.** A start-up comes on top of the two seconds, so it does on top of that wait too, and the wait is 1.5 s at least. Such a chain holds
its room, and keeps no request waiting.

**Tests.** `WaitingMove.ARepairThatLoadsOutlastsAnAgentsAbsenceButNotForEver`.

**Cost and limits.** If the agent stays away past the end of the load, the chain is still revoked, though its frames may flow. No controller
can know, and promise 6 asks for an end.
`ARepairThatHasLoadedIsNotRevokedForAnAgentThatIsOnlyOutOfTouch` is marked as expected to fail.

A script took each agent of such a repair out of touch in turn. Only the absence of the source's agent revokes the chain, since that one reports the start.
So a controller could know after all, if the sink's agent reported its first frame as a start. That was not built.
