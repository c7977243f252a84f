# N1014: one overrun put a protected line on its fallback for good

**Found by** an independent tester that is a model, in a record of real processes on passive switches.

**How it showed.** A line with `zone` protection had its grant in the east room. The west room died while the controllers were stopped, and the line lost all 42 cycles until they were back.

**Cause.** Its stage had overrun one frame 2.4 s before. That starts the fallback until a frame succeeds there again. But the fallback had taken the camera's pacer, so no frame came there any more. No status showed it.

**Fix.** An attached chain's fallback has a pacer of its own. Letting the failure expire was the other option, but a sick stage would then cost a frame at each expiry.

**Test.** `Paced.ALineWhoseStageHasFailedBrieflyOutlivesTheNodeOfItsFallback`.

**Cost.** An attached, protected chain books its rate twice on the links that its grant and its fallback have in common. Simulated lines still share, so they overstate what fits. I did not measure by how much.
