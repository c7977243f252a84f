# N48: after a storm, revoked chains never said what was short

**Found by** an independent tester that is a model.

**How it showed.** Hundreds of chains kept the bare reason, if a client freed room just then or the leader died.

**Cause.** The later search found the new hole, and was dropped. The list of chains to explain was in the leader's memory alone.

**Fix.** Every controller sees from a status that it lacks its numbers. The search leaves out the room and the parts that have opened since
the revocation. If it finds a place even so, the reason says that.

**Tests.** `Storm.EachSaysWhatWasShortThoughRoomHasOpenedSince` and `Storm.ANewLeaderSaysWhatWasShort`.

**Cost and limits.** Nothing is explained later than a minute after the revocation.

A later search would be of another plant, and could name a shortage that did not exist then. `Storm.N48…` is expected to fail.
