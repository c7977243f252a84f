# N56: two agents took one node from each other for ever

**Found by** an independent tester that is a model.

**How it showed.** A hung machine woke after a spare had taken over. The two swapped ten times a second, half of the frames were lost, and cycles counted twice.

**Cause.** Whichever process subscribed last was registered. The other was sent away, and subscribed again.

**Fix.** The registered agent keeps a node for as long as it is heard. Another waits until it has been silent for 300 ms and then takes over, or
until it has gone on speaking for 300 ms and is then rejected. Its heartbeats count for nothing meanwhile. Every controller's `status` names the
rejected one for a minute. A new process whose predecessor has hung up does not wait, so a plain restart is as quick as before.

**Tests.** `Feeds.AnAgentWhoseNodeAnotherGoesOnServingIsNotBelievedAndIsRejected`, `Feeds.ANewAgentWaitsForItsPredecessorOnlyWhileThatIsConnectedAndHeard`,
and `test_interruptions.test_an_agent_that_wakes_after_a_spare_has_taken_its_node_is_rejected_and_named`.

**Not chosen.** If the newest process won, a supervisor that restarts the loser would make them swap for ever again.

**Cost.** An agent can no longer be replaced by starting another beside it. Controllers' pings have a new field.
