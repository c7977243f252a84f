# N1014: one overrun put a protected line on its fallback for good

**Found by** an independent tester that is a model, in a record of real processes on passive switches.

**How it showed.** A line with `zone` protection had its grant in the east room. The west room died while the controllers were stopped, and the line lost all 42 cycles until they were back.

**Cause.** Its stage had overrun one frame 2.4 s before. That starts the fallback until a frame succeeds there again. But the fallback had taken the camera's pacer, so no frame came there any more. No status showed it.

**Fix.** An attached chain's fallback has a pacer of its own. Letting the failure expire was the other option, but a sick stage would then cost a frame at each expiry.

**Test.** `Paced.ALineWhoseStageHasFailedBrieflyOutlivesTheNodeOfItsFallback`.

**Cost.** An attached, protected chain books its rate twice on the links that its grant and its fallback have in common. Simulated lines still share, so they overstate what fits.
On the steelworks with 512 kB ports and edge protection (`passive_switches.py --cases 512k-edge 512k-edge-attached`, seeds 301 to 303), the 30th refusal comes at 3,829; 3,840; 3,858 simulated chains,
but at 2,861; 2,550; 2,469 attached ones. Three of the first five refusals of the last seed name one cell's uplink. Of the whole load the plant holds only 1 to 1.5% fewer.
The attached chains also pay for their sealed framing, and the two costs were not told apart.
