# N177: three ordinary requests hung every controller for good

**Found by** an independent tester that is a model, with random requests. 0.3.0 has it too.

**How it showed.** A protected chain's spare node was drained. While the old fallback drained, the chain got a later deadline and was retired. Every controller
then spun, and a restart replayed the log into the same loop.

**Cause.** The draining fallback kept the old deadline, so it expired before its grant. But a fallback stays for as long as its grant drains. The ledger settled
the chain, found the same expiry still first, and settled it again.

**Fix.** If settling changes nothing, the ledger takes the expired grants away itself. That holds for any reason that would keep one, and at every feature
version, so a log that has the hang in it now gets past it.

**Test.** `SharedSpare.AFallbackThatWasDrainingDuringAnEditDoesNotStopTheLedger`, which hangs without the fix.

**Not chosen.** Dropping all that has expired whenever a chain is settled would save a revision in some old logs, which must replay as they were.
