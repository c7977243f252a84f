# W12: a new host's camera or PLC program takes over untried

**Half open.** A review listed it as a weakened promise.

**How it showed.** A checklist knew a source or a sink only by its device. So its copy on another host counted as tried, in a put and in a drain.

**Fix.** A hosted device's program is now known by its host. A put that changes the host tries it, and is aborted if it fails. After a drain the status names it as `untested` until it answers. `NewHost.W12ItsPrograms…` failed without that.

**What is left.** A drain does not go back if that program fails, and the chain then says `failing`. A repair that has freed all of a chain's grants does not know the former host either.

**What was tried.** The old grant drained for three periods and a second longer. If a source or a sink failed on the new host meanwhile, the ledger booked a copy of the old grant, handed the device back, and left the chain there until the failing program was restarted.
That took about 40 lines. The marked test then passed, and so did the other 145 scripts on hosts and drains. It was not kept:

- The copy is a new grant on a node that is being drained. The manual promises that there is none, and the history checker holds the product to that.
- Three failed turns of the camera itself, just at the handover, would stop the drain for good, and `drain` would go on calling the chain `moving`.
- Every drain of a host took over a second longer.

A fix has to bring the old grant itself back, with a new term, and must say why the drain is stuck. The health of programs cannot be the memory, since a good turn on the former host clears the other copy's failure.

**Test.** `NewHost.W12ADrainGoesBack…`, which is marked.
