# K68: a chain lost every frame while its source's agent was cut off

**Found by** the simulation, as seed 40003999 on 0.3.0. It lost four cycles only because the cut ended then.

**Cause.** Two grants of a chain that share a link's slots send the bytes once, and the second copy only names the first. The chain had moved, and its source's agent
did not hear that the old grant had gone. Its neighbour forgot that grant after a second, threw its parcels away, and so had no bytes for the copy on the new one.

**Fix.** An agent keeps a removed grant for as long as parcels come on it and another grant of the chain may need their bytes.

**Test.** `CutOffSource.GoesOnSharingSlotsWithAGrantThatAllOthersHaveLetGo` in `agent_test`. In a copy of 0.3.0 that keeps removed grants twice as long, the seed passes.

**Not chosen.** Sending the bytes on the newest grant fails in the same way when that is the one to go.

**What is left.** A neighbour that restarts during such a cut does not know the old grant, and the frames are lost until the source's agent is back.
