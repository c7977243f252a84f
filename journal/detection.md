# Quick detection against false alarms

## The problem

Detection is the largest part of an outage. The first breakdown of one silent edge node (p50, `bench/outage.py`) was 45 ms
until the chain was `displaced`, 3 ms to plan and commit, 10 ms to install, probe and commit, and 19 ms for the frames that
were already on their way. Only the first has a knob. But a simulated node is a process, and a process that waits for a core
looks exactly like a dead one.

I expected false alarms to be harmless, since they cost no cycle. They are not. With the demo on two cores that also ran four
spinning processes, 2,040 false suspicions displaced 3,996 chains, and the real faults then **revoked 335 chains** that a
quiet machine re-places. Second grants take the spare room, and a link that is suspected often is held back: in another run
I saw 176 chains revoked beside links that were closed although they worked.

All figures are from the steelworks with 524 agent processes on a 32-core AMD EPYC virtual machine, unless they say otherwise.

## The fixed threshold

One silent edge node at a time, 6 or 7 faults for each row, with the adaptive part below switched on. Times are p50 / p99 in
milliseconds. "Busy" is a load average of 39 to 49 from compilers and other clusters. False alarms count links, in 25 to 55 s.

| Tick × misses | Quiet: to `displaced` | Outage | False alarms | Busy: outage | False alarms | Agents' cores, quiet |
|---|---|---|---|---|---|---|
| 10 ms × 2 | 25 / 29 | 50 / 70 | 3 | 50 / 80 | 1 | 6.3 |
| 10 ms × 3 | 37 / 42; 35 / 40 | 60 / 80 | 0; 1 | 60 / 90 | 0 (27 in a run with larger faults) | 5.5 to 6.2 |
| **10 ms × 4** | 39 to 42 / 46 to 52 | 70 / 80 to 90 | 0; 0; 0 | 80 / 90 | 0 | 5.6 to 6.0 |
| 10 ms × 6 | not run | | | 100 / 110 | 0 | |
| 5 ms × 8 | 44 / 46 | 70 / 80 | 0 | not run | | 11.0 |
| 5 ms × 4 | 23 / 27 | 50 / 70 | 0 | not run | | 10.2 |

Each miss is worth 10 ms of outage, as it should be. Four is the least that never raised a false alarm on the quiet machine.
Three would bring a switch's outage to about its target (77 and 83 ms against 80; four gives 80 to 115), but healthy chains
would then show as `displaced` about once a minute with nothing wrong, and a lossy network makes that far worse: at 1% loss,
three in a row happen a hundred times as often as four. On dedicated machines `--tick-ms 5` is the better way to be quicker.

## The exact moment

The threshold was counted in the witness's ticks, so an alarm came 40 to 50 ms after the last keep-alive, by the phase
between the two agents. The unlucky pairs set the p99 of an outage, and the lucky ones set the false alarms. The kernel now
stamps each datagram's arrival, and the witness wakes once more, at 44 ms, only if a link is about to be overdue.

| | By ticks | At 44 ms |
|---|---|---|
| 13 and 12 switch faults, the mean of each one's p99: until `displaced` | 56 | 51 |
| The same for the outage, less the time to the hop | 80 | 75 |
| 22 and 25 edge nodes, likewise | 45 and 57 | 46 and 60 |
| False alarms in 1,500 simulated runs with starved agents, summed over controllers | 2,289 | 2,048 |

So it helps where a fault has many witnesses, and for an edge node it is lost in the noise. Two real clusters side by side on
16 overloaded cores said nothing: 370 against 748 false alarms, and then 563 against 567. I first meant to put the sender's
time into the keep-alive, which needs no help from the kernel. But a link's delay would then come out of the margin.

## Stalls are not flaps

Three suspicions in 30 s made a link `held`, and its chains stayed on their second grants. On an overloaded machine that
took grants from healthy chains.

| Way to tell a stall from a flap | Verdict |
|---|---|
| Never move a chain off a held link | A link that really flaps would cost its chains an outage each time. |
| Count a suspicion only if both ends accuse | Two hosts that stall in turn accuse each other. A short loss one way is missed. |
| The stalled agent says that it stalled | It does not see a delay in the kernel, and a host that always stalls would excuse a bad link. |
| **Keep-alives carry the sender's count of ticks** | After a stall the count goes on by one, and after a loss it jumps. It costs a byte. |

A silence above 250 ms counts too, since frames are then lost whatever the cause. The witness keeps the count of flaps, so a
controller that restarts forgets none.

## Not blaming others for one's own stall

The obvious rule is "after a stall, give every neighbour a fresh 40 ms". A witness that stalls every 30 ms then never accuses
anyone, which breaks the 2 s bound on the very machines where it is hardest. So silence is counted in ticks that the witness
has really run. A stall of the whole machine is one tick, and a starved witness is slow but sure.

## Adapting to the host

| Design | Result |
|---|---|
| A fixed 40 ms | The 335 revocations above. |
| Learn from the gaps that a witness sees, as accrual detectors do | Not built. It would learn from a flapping link too, and stop reporting it. |
| Each agent announces its own recent stalls; patience is four times that, counted in the witness's ticks | 0 revoked, 24 false alarms. But one edge node took 790 ms: a stalling witness ran few ticks, so its stalls counted twice. |
| **The same, with the extra patience on the host's clock and at most 400 ms** | 0 revoked, 24 false alarms, 270 ms for that node, the slowest chain 950 ms. |

Those runs also had the cheaper agent of [frames.md](frames.md), so not all of the gain is the detector's. Even then, that
starved machine lost 847 of 7.5 million healthy cycles to `host_lag`.

It uses the second longest stall, and none above 250 ms. Otherwise anyone who pauses a node once to try a false alarm, and
then again for real, would measure a slow detector.

Asking the kernel for a short time slice helped the tail for one system call: at load 32 to 37, two runs each, the slowest
chain ran again after 55 and 56 ms with it, and 64 and 64 ms without, for a tenth more processor time.

Ten minutes of changeover with no fault, while other work drove the load average from 42 to 111: 177 links were falsely
suspected and 1,454 chains displaced; none was revoked, and none of 182 million cycles was missed but from jitter.

A quiet guest is no guarantee. In one 60 s storm its virtual cores waited 28 s in all for the host's, and 54 links were
falsely suspected, at no cost in cycles. A stall that comes without smaller ones before it cannot be foreseen.

## The other parts

- **The probe.** A new grant's source waits until a probe has been to the sink and back, which took 20 ms (p50) and 29 ms
  (p99) with a switch's 170 chains at once on a busy machine. A displaced chain has nothing to lose, so its source now releases
  as soon as it has the grant. That moved the switch's outage, less the time to the hop, from 73 / 93 to 66 / 88 ms, in single
  runs under different loads: less than I hoped, as the figure for the probe had included a commit.
- **Agents on a dead leader.** Eight nodes and the leader took 240 ms, but 520 to 600 ms if that leader was only 3 s in office
  and still had half of the agents. They need 220 to 410 ms to give it up. A new leader now hands them on after 1.5 s, and an
  agent no longer goes back to the controller that was just silent. Shortening the 300 ms instead would make every slow
  moment of a controller a storm of reconnections.
- **The election.** With the leader among the dead, 180 of the 230 ms were its timeout. A shorter one for all times would
  turn each hiccup into an election, for no gain while nothing is broken. But followers hear the alarm after 45 ms, and then
  know that chains are out. For the next second they give a leader three times its longest recent silence, at least 60 ms.
  The p99 went from 230 to 120 ms. The price is an election now and then when a leader is late just after an alarm: one
  was seen on separate machines, and cost 190 ms.
- **Chains that lack room.** They waited for the verdict `failed`, which frees dead grants, and were out for 950 to 1,010 ms.
  Giving up the old grant at the first suspicion would make a false alarm cost cycles. After 270 ms it cannot, since frames
  that old are lost anyway. A new command, to trade a suspect grant for a new one, would have changed the log's format and
  freed only the chain's own room. Failing the link early frees everyone's, and needs only that the leader holds back its
  revocations: the longest outage in 15 switch faults was then 310 and 330 ms. It is done only while some chain waits for
  room, and not for alarms that came late, so that a machine that wakes from a pause puts every chain back on its own grant.
  An area can still have more than 1% of such chains, and its p99 is then 300 ms. I suspect rescue grants on nodes that were
  about to be reported, which hold room until another grant works; freeing them sooner changes how old logs replay.
  A chain that needs the room of one that will be revoked still waits 0.9 s.
- **Not fixed: large repairs are planned on one thread.** An area's 300 to 350 chains cost the leader's thread 45 to 65 ms,
  with no function above 4%. They compete for the same uplinks and the same nearest nodes, so I did not try workers.
