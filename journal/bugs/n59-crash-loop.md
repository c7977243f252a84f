# N59: an agent in a fast crash loop was never held

**Found by** an independent tester that is a model.

**How it showed.** An agent crashed once a second and was back in 0.1 s. Its chain was sent back to it each time.

**Cause.** A short silence was an outage only if keep-alives were missing, and a new process numbers them afresh.

**Fix.** When a link works again with another process at its far end, that is an outage. A session that is replaced passes its count on.

**Test.** `Witness.CountsEachRestartOfItsNeighbourAsAnOutageHoweverQuick`.

**Cost.** Three restarts of an agent in 30 s hold its links for 5 s, also if they were meant.
