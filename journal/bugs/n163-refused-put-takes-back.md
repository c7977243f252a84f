# N163: a put that was refused took back a confirmed spec

An independent tester that is a model found it. It came with the fix of N65. While a camera skipped, an upgrade stayed on trial, and any later put took it
back: one that was impossible, stale or timed too. A put with the right `If-Match` was refused for its own take-back.

**Cause.** The take-back was an entry of its own, proposed before the put was decided.

**Fix.** From feature version 3 the ledger takes such a trial back in the entry that admits the put, after all its checks. A timed put and an edit leave the
trial running. A put of the old spec only ends it.

**Test.** `StalledTrial` in `agent_test`, and the tester's script in its four forms.

**Cost.** The newer put needs room beside the spec on trial. Until an upgrade is complete, it waits for the trial's end.
