# N1643: a what-if took a controller past 4 GiB

**Found by** an independent tester, which is a model.

**How it showed.** A read token asked about 20,000 chains on a plant with 20,000 slots, in a body of 6 MiB.

**Cause.** The API counted only the body. Each link and node that a chain uses gets a row as long as its period.

**Fix.** A what-if's thread reads its allocator's counters at [safe points](../containment.md), and gives up past 768 MiB. All what-ifs in progress share that. Copies of the cluster's own ledger come on top, so no question about the stored plant is refused. The tester's question now gets 413, and the controller reached 887 MiB.

**Test.** `Readers.N1643…` in `api_test`.

**Not chosen.** An `operator new` that throws would need no safe points, but destructors allocate too, and Abseil's tables do not survive it.

**What is left.** One step between two safe points can pass the budget. The limits on a plant bound those steps.
