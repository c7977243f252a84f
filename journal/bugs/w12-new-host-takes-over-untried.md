# W12: a new host's camera or PLC program takes over untried

**Half open.** A review listed it as a weakened promise.

**How it showed.** A checklist knew a source or a sink only by its device. So its copy on another host counted as tried, in a put and in a drain.

**Fix.** A hosted device's program is now known by its host. A put that changes the host tries it, and is aborted if it fails. After a drain the status names it as `untested` until it answers. `NewHost.W12ItsPrograms…` failed without that.

**What is left.** A drain does not go back if that program fails, and the chain then says `failing`. Only one host may have the frames, so the old grant would have to be kept past the handover, and the planner would have to remember
the bad copy, or the drain would try it again each second. That was not built. A repair that has freed all of a chain's grants does not know the former host either.

**Test.** `NewHost.W12ADrainGoesBack…`, which is marked.
