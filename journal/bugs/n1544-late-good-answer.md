# N1544: one late good answer passed a failed trial

**Found by.** An independent tester, which is a model.

**How it showed.** While the controllers were down, a model failed 15 frames, answered one and failed the rest. Its change was committed.

**Cause.** The agent reported only the pass, once there was one.

**Fix.** A failure that came first is repeated until the agent's table shows it. The pass follows.

**Test.** `Facts.N1544…`. It was seen to fail without the fix.
