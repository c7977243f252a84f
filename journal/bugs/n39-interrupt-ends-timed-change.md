# N39: an interruption deleted a timed change

**Found by** an independent tester that is a model.

**How it showed.** `apply --atomic --interrupt`, and so an undo, removed the chain's confirmed timed change without a word.

**Cause.** Such a changeover retires the chain and puts it again, and the ledger treated that retire like any other.

**Fix.** An interruption is an event of its own, which keeps the timed change and its grants. The changeover cannot reuse their room.

**Tests.** `WaitingMove.AnInterruptionKeepsTheTimedChangeAndItsRoom`.

**Cost and limits.** The `retired` revision in the middle of such a changeover now lists the timed change and its grants. The rule waits for
feature version 3.
