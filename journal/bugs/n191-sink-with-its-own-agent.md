# N191: a sink with an agent of its own was never counted

An independent tester that is a model found it. It came with the fix of N97. A display that was cabled only to a camera had 0 cycles for good.

**Cause.** An agent's counts were taken only for sinks at the far end of one of its nodes' cables. A device with no cable to a switch is its agent's only node.

**Fix.** The agent that has the sink itself counts for it too.

**Test.** `OwnRows.ASinkMayHaveAnAgentOfItsOwn` in `delivery_test`.
