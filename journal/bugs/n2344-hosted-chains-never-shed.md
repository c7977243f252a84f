# N2344: nothing shed a hosted chain

**It showed** when a server had more control loops of hosted devices than it could carry. Most frames of all priorities were lost.

**Cause.** The shedder was asked only where a message passed between two agents. A chain whose source, stage and sink are in one agent never does.

**Fix.** It is also asked before each turn of a source (`dispatch/sources.cpp`). A shed chain's source gets none, and the news goes to its sink. [Processor time](../processor-time.md#overload) has the figures.

**Test.** `Shedding.AChainThatNeverLeavesItsAgent…` in `tests/agent/overload_test.cpp`.
