# False alarms on separate machines

## The problem

With no fault, a steelworks of rings on 34 virtual machines displaced 230 to 920 chains a minute, in 7 to 11 events. The released
version had none in one minute and 8 events in another, so the machines of the moment matter more than the build.

I had every agent log each gap between keep-alives above 14 ms, with the transit time of the one that ended it. Almost nothing was
lost. The keep-alives came late, and in most events the delay was in the network: 30 to 100 ms of transit, on the links between one
pair of machines, while both hosts' own stalls were 1 to 15 ms. Patience looks only at the hosts' stalls.

Part of it was the benchmark's own layout, which put all 100 switches on 6 machines. Each of those moved 34,000 packets a second.
`machines.py` now shares the work evenly, and that alone took the events from about 20 to 4 in two minutes.

## What was tried on the traces

Events in about two minutes, and the wait that the rule would have had in force (median and p99, in ms).

| Rule | Crowded: events | Wait | Even: events | Wait |
|---|---|---|---|---|
| 44 ms, or four times the hosts' stalls, as it was | 22 | | 4 | |
| The same from 54 ms; from 64 ms | 15; 11 | | 1; 0 | |
| Four times the link's second longest lateness, fading in 5 s | 35 | 44, 137 | 4 | 44, 44 |
| The same, fading in 60 s | 6 | 89, 400 | 3 | 52, 77 |
| Three times its longest, fading in 60 s | 8 | 78, 400 | 4 | 54, 85 |

I had expected a detector that learns each link's delays to be the answer. It is not. One link sees such a delay once in an hour or so,
with no smaller ones before it. Only the plant as a whole sees enough of them.

## The rule

The controllers hear of every silence and of its end. One that ended by itself, and was or nearly was ruled on, makes the leader wait
10 ms longer from then on, up to 84 ms in all. A step fades in ten minutes, so the wait settles where there is one false alarm in that
time. A plant that has none waits for nothing. A silence of more than 84 ms teaches nothing, so pausing a node by hand slows no later
detection.

The wait is at the leader and not in the agents, because a machine's death is reported link by link over 15 to 20 ms anyway. The
reports now gather during the wait and go into the log as one verdict, where three or four had each thrown a repair's draft away.

The first version learnt from the ledger's verdicts, and did nothing: 12 events in five minutes, and the wait never rose. A suspicion
stays in the ledger for at least 100 ms whatever the silence was, so each looked too long to count. It now learns from the reports.

| 34 machines, one run each | Events that displaced chains | Outage p99 of a machine, ms |
|---|---|---|
| No wait | 9 in 5 minutes; 12 in 5 minutes | 140 with two rounds of repair; 110 and 150 with one |
| With it | 1 chain in the first minute, then none in 5 | 130 |


Not built: calling a chain `displaced` only later while its second grant is made at 44 ms. That would have met the aim by renaming.
Planning on a ledger in which the verdict is only supposed would hide the planning, about 10 ms, in the wait. It needs a second kind
of view in the repair queue.

## Two other parts of an outage

**The second round.** A zone's first 64 chains were repaired in a round of their own. Planning one took 50 to 100 µs here, and a commit 5 to
10 ms, so the rest came 13 to 18 ms later for nothing. Up to 256 stages now go in one round.

**Long paths.** Four chains had gone round the whole ring, 103 hops, and lost every frame as `host_lag` for as long as they ran. A simulated
frame waits for a tick at each agent, and is dropped when it is 250 ms behind. Frames on a path of more than 25 links are now passed on
as they come. Shorter paths still lag by about 6 ms a link, and a failure loses all that is on its way. That is why the slowest chains
of a later fault are those that an earlier one moved far: about 220 ms on 25 hops, against 150 at the median, with the leader lost too.

## The rules in 0.7.0

A network can hold datagrams up for tens of milliseconds, without warning and too seldom on any one link for its ends to learn from. The
controllers see the whole plant, so they learn it (`src/controllers/health/alarm_delay.h`). Each false alarm makes the leader wait 10 ms longer before it
calls a part `suspect`, from 44 ms up to 84 ms. A step fades in ten minutes, so the wait settles at about one false alarm in that time, and a
plant that has none loses nothing. Each controller keeps it over a restart.

For 10 s after the controllers have restarted or stalled in a plant that has chains, the leader acts only on `down`. Hosts are busy then, and a report may be read long before the word that ends it.

A false alarm is a reported silence that ended by itself, and was ruled on or came within 5 ms of that. One of 84 ms or more teaches nothing, since no
wait would have hidden it. Links that come back together count once. A failure's reports gather during the wait, and enter the log as one verdict.
The wait delays neither `down` nor `failed`, nor the switch to a fallback.
