# N224: after a restore a graph's delivered cycles were counted again, as lost

**Found by** an independent tester that is a model. Release 0.3.0 has it too.

**How it showed.** A graph got a new spec after the backup, and its sinks' agent restarted later. After the restore every cycle since that restart was counted once more.

**Cause.** A graph's duty counts from when its agent began to watch, since no grant may have announced it. The agent made an exception only for cycles in logs that it had closed, and the later spec's was still open.

**Fix.** No duty counts from before its agent heard of the new epoch, unless its own frames came then. That also covers a line whose grant was being installed in the backup.

**Test.** `RestoredDuty.NeitherCountsCyclesAgainNorTakesAnyBack`.
