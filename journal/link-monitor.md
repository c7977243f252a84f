# Measuring a link instead of being told about it

## The problem

A check from outside found three things that the old watcher could not see. With 300 ms of real delay, 0 of 3,200 cycles were on
time and the link stayed healthy. With 20% and 5% of real loss, 92% and 99.6% were. And no clock was ever measured: the `skew`
fault sent its own number to the neighbours. An injected silence was also told to the judge, so our tests took a path that no real
crash takes.

The cause was that the simulated plant and the control side shared their structs. They now meet at `dataplane.h`. The dataplane
stamps keep-alives as a network card would, and drops or delays them for injected faults. The monitor knows no more than that.

## Loss

A lost datagram is asked for once, so a loss of p costs chains p(1 - (1 - p)²). That gives 7.2% at 20% and 0.5% at 5%, which
matches what the check saw. The 0.1% that a chain may miss is used up at 2.2%.

| Way to judge it | Verdict |
|---|---|
| Count the frames that are finally lost | Needs traffic, and at 5% sees one event in two seconds. Not built. |
| A moving average against 2% | Worked out only: a window long enough to keep 1% quiet takes 5 s to find 5%. It is kept for display. |
| **A leaky bucket: one for each gap, less 0.02 for each keep-alive, full at 8** | Chosen. By arithmetic 20% takes 0.5 s and 5% takes 2.7 s. In the test 1% stays up for 200 s, and its chain keeps the promise. |

A gap counts once however long it is, or one cut cable would make a link degraded. A slow keep-alive goes into the same bucket.
A repeated datagram comes without its keep-alives, which would otherwise hide the loss. The same bucket, with a slower leak, finds flaps.

## Clocks

This took most of the thought. Agents get their time from controllers, so their clocks differ by tens of microseconds on one
machine and by milliseconds after an election. `clock_error_us` is 1.

| Rule | Why not |
|---|---|
| The offset against `clock_error_us` | Every link fails. |
| The offset against both agents' own uncertainty | Controllers disagree by up to 20 ms after an election, which no agent knows. |
| Any jump of the raw offset | If a neighbour restarts during a skew, the end of the skew is the jump, and it never ends. |
| **The offset may not grow, beyond drift and the corrections that both ends announce** | Chosen. A jump towards agreement is never a fault. |

Two traps were found on paper. An echo that was measured before a correction would tighten the bound wrongly for good, so it travels
without corrections. And on a busy host some keep-alives are slow enough to hide a skew, so a proven lead stands until a transit the
other way disproves it. The socket had a third: it dated arrivals too early by the time between two readings of the clock. That had
been harmless, and would now have looked like a skew.

The price is resolution. With skews from 2 µs the drills missed 2 in 1,000 runs; from 300 µs none in 2,000, but a contest then hid
one in a stall of 1.1 s, in which drift may explain 550 µs. The simulation now skews by 1 ms or more,
and the live tests by 5 ms: on a busy machine one of 0.5 ms went unseen, 0.15 s after the cluster had started.

## What is left of the rules

| | Before | Now |
|---|---|---|
| Rules | 14 | 9 |
| Of those, for finding a silence or a flap | 13 | 6 |
| Durations | 10 | 8, of which the monitor has 5 |

Kept: awake ticks; patience from the second longest stall; telling the other end of deafness; a stall is no outage; a silence is
dated at most 400 ms back; the newcomer's grace. New: the bucket for loss and delay; a keep-alive that is too late does not count;
the clock rule, in place of the injected number. Gone: back-dating after a stall, the foreseen stall, skipping patience when told of
deafness, `content`, bundles, `going_deaf`, marks at the ages of a verdict, `mute`, and the waking of a restored node.
So the target of half is met for what the old watcher did, and missed with what is new. The durations are the most lag, the most
patience, the fade of stalls, the grace, the flap window, the hold, the long stall and the wait for a table.

I also tried to drop the date that a deaf end sends, and to stop the awake clock while an agent waits for its table. Together they
failed 6 drills of 400, each a deaf agent on a machine that had stood still. Both are back.

## What it costs

A session for each link replaced the bundles. Two agents that carry the steelworks need 0.82, 0.70 and 0.75 cores, against 0.58,
0.58 and 0.69 for the last release (`bench/agent_cpu.py`, in turns, on a busy machine). That also includes whole frames.
One area as 52 processes needs 0.8 before and after.

Detection is as quick as it was. In two pairs of runs on one area at a load of 56 to 80, `displaced` came after 43 and 45 ms (p50,
an edge node) against 43 and 44. The outage was one cycle longer for nodes and links and two for a switch. That time went
into planning and starting, which were rebuilt at the same time, and I did not find out how much of it was the load.

## Prefetching stays

Measured by itself, with the line of twelve and the batches taken out too: 0.82, 0.84 and 0.75 cores with it, and 1.40, 1.25 and 1.32
without. I had expected to delete it. It saves 39%, which decides whether the steelworks fits on two cores.

## Two clocks, two measurements

Taking the injected number out of the keep-alive left a hole that I had written up as a limit. A `skew` of 0.5 ms moved a node's
slots, which live in virtual time and are exact to the microsecond, but it was measured through the host's sockets, which are not.
A record of the history checker showed the cost: a chain stayed `running` on a "healthy" node and missed 295 cycles in a row. The
tests had been loosened to 5 ms and the demo to 50 ms to live with it.

The mistake was to treat two clocks as one. The simulated card's clock decides slots, and real cards stamp on the wire (802.1AS),
so a keep-alive now carries a virtual age just as a frame does, and the receiving card's stamp gives an exact transit. The host's
clock is still measured for real. What that measurement cannot resolve harms no simulated frame. The tests are back at 3 µs.

Two more flaws went with simpler rules. A link that turned slow was `suspect`, `healthy`, `suspect`, `healthy` and then `degraded`,
and each `healthy` took a repair back; now only a keep-alive that comes in good time ends a bad state. And a witness whose clock
stepped during a silence made it seconds old at once. I first kept the date in the agent against later corrections, which missed
the heartbeat that goes out before the correction. Letting the ledger's first date stand covers both, and is shorter than the old rule.

## Loss adds up along a path

The 2% above was worked out for one link. The manual then warned that a path over several such links could miss more than 0.1% with
every link healthy, which is a broken promise with a note on it. Lowering the threshold to suit the longest path would make
1% of loss take minutes to tell from bad luck. Asking three times instead of once makes a link's cost p(1 - (1 - p)²)³, which is
1.2 in a million at 2%. It costs nothing where nothing is lost.

## The rules in 0.7.0

An agent works in **ticks** of 10 ms. Each end of a link sends a keep-alive at each tick, as in BFD. It carries a sequence number, a timestamp, and the transit time
of the last one that came back. From these an agent reports each link that is not up.

| State | When | Until |
|---|---|---|
| `silent` | For 44 ms no usable keep-alive has come, or the other end says so. One is of no use if it took over 250 ms, or if its clock has jumped. | One comes. |
| `degraded` | It loses more than 2% of them, or its delay is 83 ms more than its `delay_us`. One burst of late ones does not count. | It has been well for 5 s. |
| | It keeps dropping out for two keep-alives or more, more often than once in 25 s. | It has been well for twice the time between the last two, and 5 s at least. |
| | It is 5 ms too slow for 250 ms, and brings frames too late for the rest of their way. | It has not been slow for 5 s. |
| `held` | It has had three outages in 30 s. A restart of the neighbour is one, however quick. | 5 s have passed. |
| `starting` | The neighbour is new. The link counts neither for it nor against it. | It is heard, or 1 s has passed. |

**Loss.** A missing datagram of simulated frames is asked for up to three times, so a link that loses 2% costs its chains one cycle in
800,000. A loss of 20% is found in about half a second, and one of 5% in about three.

**Delay** is half the round trip. Delays add up along a path, and a frame is dropped when it is 250 ms late. So a chain that
crosses degraded links may get nothing through although each of them passes keep-alives in time. Its status names the link.

**Clocks.** A node serves its slots by its simulated network card's clock. Cards stamp keep-alives on the wire, so any
difference beyond `clock_error_us` is found. The hosts' own clocks are compared too. They come from a controller over the network,
so what counts there is a *change* that drift and the controllers' corrections do not explain. A change that is smaller than the
link's real delay cannot be seen, and makes no simulated frame late. A step ends when a controller corrects it, or is put down to
drift after 100 s for each millisecond.
A slow answer leaves an agent's clock behind. If a neighbour's keep-alive shows more than 1 ms of that, the agent catches up, but only to a time that all of the controllers' answers allow.
After a second without a controller's correction, an agent leans towards its neighbours: at each tick it moves by the sum of the leads beyond 50 us that their stamps prove, and by at most 1,000 ppm.
Agents and controllers take a time service's slew off their monotonic clocks, as far as it is faster than 300 ppm (`base/slew.h`).

**On a busy host detection slows down, by itself and within a bound.** Each agent tells its neighbours how late its host has
woken it of late. A link is given four times the second longest recent stall of either end, and at most 400 ms. The memory
of a stall fades in about 5 s. A single stall, or one above 250 ms, changes nothing. An agent counts only the ticks that it
has run, so it blames nobody for a stall of its own, or of the whole machine. It misses nobody while datagrams are unread.
A stall counts as neither loss nor delay.

**Keep-alives come first.** Reading datagrams, passing frames and working out notices go in steps of about a millisecond. While a controller's
message is being installed, keep-alives leave between its grants.
