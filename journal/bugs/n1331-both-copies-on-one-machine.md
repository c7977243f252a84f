# N1331: a stage on its sink's host loses its state with that machine

**Open.** It is what remains of [N971](n971-state-lost-in-a-boot.md).

The keeper and its only witness are then one process, and the result reaches the PLC without passing another machine. So nothing can outlast that machine, short of a booked round trip before each result.

We first refused every spec that allowed this. But the pilot's tracker needs 36.4 ms for its loop from any other server, and has a period of 33.25. So a spec may still ask for it, with an `on` that names only that host.
A spec that merely allows it is refused, and the error gives both choices. A change of the plant that moves a sink to the one node in such an `on` is not refused.

We tried again to do without that exception, by keeping the pilot's tracker off the PLC's host. At full size it is admitted. With links of a tenth of the speed, as the tests have them, it is refused unless the
declared stalls fall from 6 to 5 ms. Even then its loop found no place once the cameras' host had died, so the PLC got no more results. A refusal would thus trade a rare loss of the state for a line that cannot run.
A booked copy on another machine was not built. It needs the same round trip before each result.
