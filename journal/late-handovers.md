# A drain's devices follow the frames

**The problem.** A drain [names one instant](changing-hosts.md) for the old grant's end, the new one's start and the devices' [stints](stints.md), 0.1 s and a period ahead. It lost nothing only if every agent heard of that within 0.1 s.
With 100 chains on two cores they did not ([N2302](bugs/n2302-drain-loses-results.md)). A script that delays the controllers' news to any subset of three agents then showed each way in which lateness hurts.

| Who is late | What went wrong | The rule now |
|---|---|---|
| The camera's next host, by over 95 ms | It left out a cycle so that its first turn would be a whole one, though the former host had stopped. | It starts at the instant. Its carrier already leaves out what the former host has served. |
| The same, by more than a period | It knew of its stint from the former host, but its grant was still held. | That host's word starts the grant (`agent/handovers.h`). |
| The source | Its frames went to the PLC's former host, which had stopped, and the next one called them lost (N1260). | The former host puts the handover off for each such frame, by the pact. Both count by the new instant. |
| The source, with a long period | The ledger freed the old grant a cycle after the confirmation, but the source ends it with a whole cycle. It could also start the new grant in a cycle that the old one had. | The ledger waits for the end of that cycle, and the new grant starts where the old one ends. |
| Both of the PLC's hosts | The next one took each frame by itself, and waited until its deadline each time. | Only the first of a row waits. |

Nothing here weakens the pact: a handover that is put off is one more list of stints, and the former host serves by it only when the next has answered.

| Option | Verdict |
|---|---|
| More notice | Any fixed time can be too short, and each drain would take that much longer. |
| The ledger takes the instant back unless all confirm it | That news can be late too. |
| The source sends on both grants for a while | It cannot when the camera moves as well, which is the usual case. |
| The former host tells a late frame at once, and the next one asks before it calls any lost | It saves an exchange of words. But a host that has only the other's word cannot tell a drain from a repair, in which both get the frame. |
| **The hosts settle it between them** | Chosen. It needs no new message or stored field. |

**What it costs.** A result that is put off waits for one exchange of words. Those used to wait for up to four ticks, so around a handover an agent now looks every millisecond, for a second.
A new host calls its first frame lost only when the former one would have had it.

**What is left.** The hosts' own words must still pass within a result's spare time, and within a period. A former host that has neither a controller nor the camera does not put a handover off.
A new spec through another host still loses results if its source hears late, and the PLC is told so (`LateChange.N1260*` is expected to fail). With the script's delays that was so in 58 of 126 changes.
There the former host cannot tell a late frame from one of a camera that has been replaced, and the next host cannot tell whether the camera's former one will stop. The ledger knows both, and would have to say so in the stint.

**Results.** `LateDrain.*` has 126 drains: periods of 20, 100 and 500 ms, with and without the camera, and seven sets of agents that are 0.15, 0.56 or 1.4 s late. None loses or miscounts a cycle.
With real processes, 100 chains at 2 Hz and two cores of a busy machine, 0.6.0 lost 1 to 50 results in 6 of 16 drains, and the new code none in 16. They took turns in sets of eight.

**What I got wrong.**

| Guess | What showed it |
|---|---|
| A list that a host has amended stays. | An agent that changed its controller got a table, whose later version undid it. The former host now amends each new list again. |
| A host may wait for any frame that is not its own. | After a false alarm it had a short stint of its own, which was over by then. It waits only while it can still keep the sink. |

## The rules in 0.7.0

The controllers name the instant of a handover 0.1 s ahead, and for a camera one period more, since it has its turns a period early. A drain or a new spec loses nothing by that.
A new spec does lose results if the camera's host hears of it late. If an agent hears of a drain late, the hosts put the handover off among themselves. The PLC's former host then needs an answer from the next one before it tells a result, which takes about 20 ms of the deadline.
A repair through another host brings its first result only from that instant on, and until then the old host tells the PLC of the misses. If the alarm was false, the device goes back in the same way, and the cycles between can be lost.

A host that has stalled for more than 80 ms first asks a controller whether it still has its devices. If none answers, it goes on after as long again, or 0.4 s at most.
