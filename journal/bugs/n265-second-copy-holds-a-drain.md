# N265: the drain of a part under a second copy never ended

**Found by** an independent tester that is a model, also in 0.3.0.

**How it showed.** A link that only the second copy of a fully protected chain used was drained. The chain got a fallback and kept the copy, and `drain` waited until its timeout.

**Cause.** The chain needed nothing more, and nothing let go of a copy, or of a fallback, that others had made needless.

**Fix.** Either one drains as soon as the chain's other grants, which run and can stay, protect it.

**Test.** `WaitingMove.ASecondCopyLeavesADrainedNodeOnceAFallbackStandsInForIt`.
