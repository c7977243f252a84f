# N1615: the process that was left went to the lower priority

**Found by** an independent tester, which is a model.

**It showed** when one of a model's two processes died, with no other node. Priority 9 never got a result again, and priority 1 got all of its own.

**Cause.** A turn goes to the frame that comes first, and nothing else decided who goes without.

**Fix.** The agent notes whose call had the process when a higher priority's frame missed. After 1.3 s of that it withholds the lower priority's frames, until the number of processes changes or the higher one leaves (`carrier/process_shortage.h`).
The lower one then tries another node, or is `admitted` with the reason `failing`. That needs no controller.

**Why it waits.** Only the higher priority may have another place. It moves within that time, and then both are served.

**Wrong guess.** I first withheld all of the lower priority's frames, for as long as the higher one had its grant. A tester stopped the higher one's line, or gave it a longer period, and the lower one starved beside an idle process.
Now only turns that would meet are withheld, and none after 2 s without a frame. The first frame after such a stop can be lost.

**Not built.** Displacing the lowest priorities in the ledger would revoke a chain whose process may be back in a moment, and needs a verdict for each chain.

**Tests.** `TheHigherPriorityGetsTheOneThatIsLeftUntilTheOtherIsBack` and the four after it in `tests/agent/shared_process_test.cpp`.

**Cost.** The higher priority is still out for 1.3 s. Beside `short_of_processes`, `status` also lists the lower one under `failing_frames`, though its frames are sound.
