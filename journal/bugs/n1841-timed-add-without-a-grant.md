# N1841: a timed add said `admitted` with no grant

**Found by.** [The search of all sequences of four](../sequences-of-four.md).

**How it showed.** A chain was added both at once and for a later time. Its node failed, and the immediate change was aborted. The audit behind `verify` then failed the ledger. Release 0.5.0 does the same.

**Cause.** A lost grant is freed for other chains' sake unless the status shows its spec. After the abort it showed the timed spec, whose grant had gone.

**Fix.** A timed version also keeps its lost grant if the end of an immediate change can leave it as the chain's only one.

**Test.** `Changes.N1841…`. It was seen to fail without the fix.
