# N1850: a question that nobody passed on held up all others to its witness

**Found by** an independent tester, which is a model, by reading. It has not been seen on a running cluster.

**How it showed.** A controller passes on no question about a retired chain. Its witness then looked silent, and a later question about another chain was never sent. After 2 s that chain's state would have begun anew.

**Cause.** A witness that seems silent gets one question at a time, and that was always the oldest.

**Fix.** The questions take turns.

**Test.** `Questions.N1850*`.
