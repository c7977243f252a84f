# The check from outside

The finished system was held against its promises by a reader of the specification, the README and `docs/`, who had written
none of it and did not read its source. The [history checker](history-checker.md) did most of the work. The question was
what it leaves out: it knows one small plant, deadlines of 30 to 40 ms, and two harmless plant changes.

It was done for the first release, after the work on speed, after findings 12 and 13 were mended, after the last fixes, after the work on priorities, and after each of findings 14, 16 and 17 was answered.
The last check comes first here. All runs were on a
32-core AMD EPYC virtual machine, and those on separate machines have [their own page](machine-faults.md).

## The check of 0.5.0

The tester is a model. It had written none of the product, read the code before it aimed, and then mended most of its own finds.

### Method

Real processes ran on four cores of a busy machine: 3 or 5 controllers, four servers in two rooms, four switches, and cameras, models and PLCs as programs with self-checking payloads.
There were 15 attached chains and 30 simulated ones. Among them were graphs, batches, a standby, each kind of protection, state and recipes. The switches had agents, were passive, or were mixed. The last two plants had a hosted camera and a hosted PLC.

Clients sent puts, retires, drains, atomic and timed changeovers, cancels and commits, while lines stopped and started. Some of the new models were broken. Meanwhile controllers, agents, programs, links, switches and whole rooms were killed, paused or cut off.
Controllers came back with old and empty disks, and rooms also died while all controllers were stopped. Every request, revision, turn, result and count went into one record.

| Promise | What the record had to show |
|---|---|
| 1 | Each confirmed status is in the final order. Only a request or an abort retires. A key's first decision stands, and a refusal changes nothing. |
| 2 | No revision overbooks a lane or a link's slot. Twelve ledgers of each run pass `check_ledger.py`, which adds ports and proofs. |
| 3 | All streams agree and have no gap. No read is stale. |
| 4 | Nothing is answered without a quorum. Only a fault displaces, and only 0.9 s of it revokes. |
| 5 | A healthy path misses only in a measured stall of the host. |
| 6 | No chain is displaced for more than 2 s while a majority works. |
| 7 | One part or one room costs a protected chain at most its `gap_us`, also with no controller. |
| 8 | Each frame gets one result or cause, in order, with its own bytes and one spec's programs and `params`. Counts never fall, and agree with the sinks within three cycles. |
| 9 | No process ends by itself, and each change is answered. |
| 10 | Changes only go forward. Nothing of an aborted one stays, and nothing untried is committed. A confirmed abort or retire holds. `running` means results. |
| State | Each result's state descends from the last one heard, or the sink is told. It is lost only with its program or its chain. |

Other runs restored a backup under that load, or killed a loaded cluster of 0.4.0 and converted it. Afterwards the ledger had to have the saved specs, and cameras, PLCs and counts had to agree with it.
Revoked tokens, steps of clocks, full disks and the priorities of repairs were not judged.

### Results

These ten runs are of several builds, before and between the fixes.

| Switches | Runs | Requests | Revisions | Faults | Words at sinks | Longest displacement | Healthy cycles | Missed in a stall, and otherwise |
|---|---|---|---|---|---|---|---|---|
| With agents | 4 | 2,729 | 22,439 | 86 | 132,221 | 0.86 s | 112,329 | 177 and 7 |
| Passive | 4 | 1,757 | 14,956 | 68 | 104,880 | 1.05 s | 80,297 | 15 and 25 |
| Mixed | 2 | 1,166 | 9,350 | 35 | 56,697 | 1.05 s | 37,547 | 10 and 10 |

Promises 1 to 4, 6 and 9 and the rules of changes and of state held throughout. So did `gap_us`, for 30 chains in a lost room and 28 more with no controller.
With agents on the switches, only 99.84% of the healthy cycles were on time on this host. Their seven misses outside a stall were of chains that had yet to run.
Eight restores lost nothing. Neither did a conversion that was killed before each of its first 59 steps on the disk, with each write cut in half.

| Bug | What happened | Now |
|---|---|---|
| [N1014](bugs/n1014-on-the-fallback-for-good.md) | After one overrun, a protected line on passive switches died with its spare room. An eleventh run found it. | Mended |
| [N1010](bugs/n1010-a-dead-sink-stops-the-others.md) | A graph that lost one sink gave the other nothing, and said `running`. | Mended |
| [N1012](bugs/n1012-false-alarm-takes-a-pacer.md) | False alarms cost protected lines frames. | Mended |
| [N1011](bugs/n1011-restart-during-a-roll-call.md) | A roll call could hide a restarted node's dead link. | Mended |
| [N1015](bugs/n1015-neighbour-vouches-first.md) | So can a neighbour's word. | Mended later |
| [N1013](bugs/n1013-uncounted-cycles-of-a-cancel.md) | The cycles of a change that is cancelled at its instant are in no count. | Mended later |
| [N891](changing-hosts.md#what-is-open) | A hosted PLC hears of a few frames on both hosts, in all six runs that had one. Its counts can then lack four or five good results. | Open |

The first three had one root: a fallback took the pacer of a path that still worked. Three smaller things were seen, and left:

- A camera's former host that wakes from a pause gives it two or three turns, of which no sink hears.
- A chain with state lost one frame when it was moved to an earlier phase before it had begun to run. That was seen once.
- A controller that is killed just after its copy of the old files makes another copy.

`check_ledger.py` reported busy pacers in ledgers that `verify` accepts. It now judges each spec by itself. It still takes a grant and its successor to send at once, so I left that one rule out for live ledgers.

All of it was run again on 3a629d92, with one run for each plant, restores and a conversion. Only N891 showed. Two more departures were my judge's mistakes:
a timed retire that was made while the controllers were stopped, and the protection of a retired chain's kept room.

### The scripts of earlier finds

Of the 36 scripts for the faults of 0.4.0, 32 pass. Of 122 bugs of the release before, I ran the 114 that passed on 0.4.0, and 107 pass.

| Script | Why it does not pass |
|---|---|
| `interrupt_passes_untried` | An interruption has no way back. `apply` now exits with 5, and the chain says `failing`. `test_an_interruption_that_fails_with_no_command_waiting_is_not_committed_and_says_so` has that rule. |
| `timed_change_skips_trial`, N326 | A chain whose new spec has no place leaves its timed change, and evicts nobody. `Changes.AChainWithNoPlaceLeavesATimedChangeButAbortsAnImmediateOne` and `TimedTest.WithNoPlaceLeftItIsRevokedAtItsTime` are the nearest tests. |
| `alerts_resolve` | It needs a Prometheus server, which was not installed. `test_no_alert_resolves_while_no_controller_can_tell` has the rule. |
| N8 | `ready=true` now waits for the agents, which the script does not restart. It passes with `serving=true`. |
| N68, N75 | Their requests are now refused. They pass with a larger `carry_mbps`, and with `interrupt`. |
| N11, N97 | They need a process of an earlier release in the cluster, or speak its protocol. |
| N83 | It demands another state for a slow sink, as [an earlier check](checking-the-life-cycle.md) found. |
| N58 | N1015 |

## The ninth check

The controller, the agents, the planner and the formats had been rebuilt, and there was a seventh promise. The checker
knew nothing of fallbacks, the reserve, memory, edits, `make_room` or frame rates, so its clients now use them and it checks each.

**A second plant was needed.** In the arena, faults overlap and come a second apart, so no lost cycle can be put down to one of them.
`ring.py` is a ring with a daisy chain, kept full of protected chains of up to three stages (55 to 68% of its lanes granted, and 22 to 39% in
reserve, in most runs). One part fails at a time, a client reads the sinks' counts all along, and each chain's loss is held against its own `gap_us`.
Nearly every finding came from this plant. A ring differs from a tree in that a path leaves an edge node by another switch than it came by, so
one failure silences links that several fallbacks cover.

| Finding | How it showed | Outcome |
|---|---|---|
| A status described the grant that was still being installed, and so said "protected" up to 22 ms early. | `statuses_say_what_is_exposed`, in most runs | Mended in e4b69e8. |
| The ledger took a fallback that merely avoided the cut link for the carrier, and dropped the real one without a drain. | 6 cycles lost, 0 stated | Mended in 1a9c64a. |
| One failure started the fallbacks of several parts, which the reserve does not hold together. | Up to 31 `no_grant` misses, also at priority 9 | Mended in 203d036, a295bdb and 1d5f99f; see the figures. |
| A controller that had just woken planned an edit as a move. | Once | Mended in ef8f150. |
| A sink counted 124 cycles twice, when a paused switch woke after the chain had been repaired. | `no_cycle_is_counted_twice`, in two runs | Mended: a counted miss changed its cause at the sink, and reports merge by the most of each cause. |
| A skew of 0.5 ms went unnoticed for its whole 2 to 3 s. | In 4 of 6 skews, at a load of 35 to 80 | Not mended; see below. |

**My wrong guesses.** I first demanded that `exposed` follow from the `active` grants. But a chain that runs on its fallback keeps its dead grant
`active`, and its status rightly describes the fallback. So the strict rule applies only while a status claims to be protected. The checker also
called two documented things violations: a second `revoked` revision that adds the numbers, and a repair that is taken back within its two seconds.

### On separate machines, with protection

Twelve virtual machines of 2 cores (one of 4) on shared AMD EPYC hosts, joined by a tunnel with packets of 1,500 bytes: three controllers, a machine for
each switch and edge node of the ring, and one for the daisy chain and the recorder. Everything used TLS. Twelve partitions of 3 s each silenced a part. In
five of them all controllers were paused, and in one they had lost power. A row counts the chains that used the part and said that they would survive it.

| At 203d036 | Controllers | Chains | Lost nothing | Most cycles lost | More than `gap_us` | The same before it, at 8e1d5a3 |
|---|---|---|---|---|---|---|
| Edge node | running | 17 | 13 | 4 | 0 | 1 of 17 |
| Edge node | stopped | 28 | 14 | 4 | 0 | 1 of 24 |
| Link | running | 25 | 17 | 3 | 0 | 0 of 25 |
| Link | stopped | 23 | 17 | 3 | 0 | 0 of 25 |
| Switch | running | 13 | 12 | 6 | 0 | 1 of 20 |
| Switch | stopped | 16 | 12 | 4 | 0 | 0 of 15 |

The record at 203d036 had no violation, and its 78 repairs took 1,011 ms at most. Links and switches can cost more than two cycles here, since a chain
often gets a fallback around them and no second copy.

### On one machine, with protection

`campaign.py --protection --timed --seconds 150`, four to six clusters side by side, on a 32-core machine that others used too.

| Commit | Load | Chains that a failure hit | Lost more than `gap_us` | The worst |
|---|---|---|---|---|
| 8e1d5a3 | 15 to 45 | 763 | 4 | 38 cycles, 4 stated |
| 203d036 | 10 to 20 | 1,074 | 8, five of them in one failure | 21 cycles, 4 stated |
| a295bdb | 15 to 45 | 1,035 | 15, seven of them in one failure | 40 cycles, 4 stated |
| 5d2aec2, with `--seconds 100` | 25 to 41 | 517 | 2 | 1 cycle, 0 stated |

Those that come together, in one failure, look like a late host, which `gap_us` does not allow for. The worst does not: it is the same chain in each run, in
the first scene of seed 8. A switch is paused with no controller, and a chain of priority 9 loses one frame in ten for `no_grant` on its fallback.
1d5f99f mended that. The two that remain at 5d2aec2 are one `no_grant` miss each, and their cause was not found. Two campaigns in the arena at that commit,
with 193 faults, had no violation.
No protected chain was revoked by a failure that it was protected against, and no revision was overbooked.

### Tests that had become weaker

The changes to `tests/faults`, `tests/e2e` and the simulation's checkers since 66dbdd8 were read line by line, and the deleted unit tests by name.

- **The least skew that must be noticed** went from 3 µs to 5 ms in the live tests, and from 2 µs to 1 ms in the simulation. Agents used to be handed the
  injected skew, and now measure it, as the design demands. It is still a weaker promise than before, so the manual names it as an assumption. The campaign
  keeps its skews of 0.5 ms, but demands only safety of them.
- **`grants_can_deliver`** accepted a grant that any plant of the whole run could carry. It now tries only those that may be in force at that revision.
- **The simulation's contests** used to fail if a lower priority ever held the last room. Now they fail if the planner finds a place for a revoked chain.
  That follows the rule that repairs may be taken back, but the judge is now the product's own planner.
- **The simulation's regions** asked only that a chain with no witness is `running`, and no longer that it holds the same grant. 66d232e restored that.
- **The simulation's delivery counts** may fall, if only presumed losses do and most controllers have restarted. The manual still says that `cycles` never falls.
- **Gone with no successor of a like name:** that a starved agent leaves a silent controller in the usual time, that racers need no second round, and
  that a follower of three applies an entry after one hop. The last two tested speed tricks that were removed.

## The eighth check

The seventh was repeated at 79f6fb5, after bc04a07 had changed how long a silent node stays in doubt. [Its figures](#the-figures-at-79f6fb5) are from
campaigns with 2,172 faults, and 1,060 trials of priorities and cut links, with seeds from 161001. None had a violation. The trials were not aimed at the case that bc04a07 mends.

**What 9b65497 added to finding 17 is mended.** For a chain with a standby, the checker and the one before 9b65497 agree on all 39,312 enumerated histories, and
the doctored loss of a grant that replaced an `installing` standby is flagged again. Without a standby they still differ in 120. In each the chain gives up only a rescue, and ends with
the grant that had started before the alarm. If that grant is of an earlier spec, the rule excuses the loss too, but another flags a running chain without a grant for its spec.
The kept record of seed 140703 still passes.

**The older gap remains.** If a chain had no standby at the alarm and gets one while displaced, the checker excuses its later loss. Only a doctored history has shown that.
The eight new records of `--silences` also pass a rule that excuses no rescue of a chain with `standby: true`; the other twelve were not kept.

### The figures at 79f6fb5

The campaigns and the records from separate machines had no violation. Nor had the trials of priorities, or [the simulation](../docs/internals/simulation.md#long-campaigns).

#### On one machine

Commit 79f6fb5, on a 32-core AMD EPYC virtual machine. Four campaigns ran side by side, at first with other clusters, at a load average of 10 to 33.

| `campaign.py --seconds 80 --parallel 1 --timed` | Faults | Requests | Repairs timed | Until running or revoked: median, longest |
|---|---|---|---|---|
| `--seeds 160001 160003` | 281 | 50,313 | 115 | 80 ms, 922 ms |
| `--seeds 160101 160103 --controllers 5` | 347 | 54,260 | 110 | 74 ms, 925 ms |
| `--seeds 160201 160203 --tls` | 282 | 45,493 | 94 | 54 ms, 972 ms |
| `--seeds 160301 160303 --controllers 5 --tls` | 301 | 53,431 | 140 | 116 ms, 1,173 ms |
| `--seeds 160401 160402 --silences` | 236 | 50,644 | 163 | 907 ms, 1,123 ms |
| `--seeds 160501 160502 --silences --controllers 5` | 258 | 49,181 | 164 | 896 ms, 1,177 ms |
| `--seeds 160601 160602 --silences --controllers 5 --tls` | 230 | 48,262 | 167 | 895 ms, 1,160 ms |
| `--seeds 160701 160702 --silences --tls` | 237 | 52,479 | 172 | 900 ms, 1,054 ms |

The first four had 101,614 revisions, 3,424 puts in atomic changeovers, 256 drains, 259 accepted plant changes and 39 damaged disks.
A revocation waits 0.9 s for its verdict, so the median depends on how many chains had another place.

| `failover.py`, at a197e53 and a load of about 22: from a leader's silent death until every follower has decided a PUT | Median | p99 | Longest |
|---|---|---|---|
| `--deaths 110` | 191 ms | 198 ms | 207 ms |
| `--deaths 110 --controllers 5` | 199 ms | 212 ms | 212 ms |
| `--deaths 30 --with-node`, where an agent has just reported a silence | 68 ms | 94 ms | 94 ms |

Ten minutes of full load had no election, in 42.8 million changes (`bench/scale/run.py soak --soak-seconds 600`, at dd6dd3f, on the
quiet machine). [The journal](#upgrades) has the upgrades under load, which have no script here.

#### Priorities

Commit 79f6fb5, on the same machine, with real processes. Two to six chains of different priorities run on one edge node or behind one
switch, which then fails, and there is room elsewhere for one or two. In 271 of these trials the only spare node hangs on the same two
switches as what fails. The script is not in the repository; [the journal](#the-fifth-check) describes it.

| The node or switch is | Trials | Of those, the leader failed too | A lower priority won | Longest until running or revoked |
|---|---|---|---|---|
| killed | 114 | 53 | 0 | 972 ms |
| stopped | 120 | 61 | 0 | 920 ms |
| silent | 133 | 68 | 0 | 971 ms |
| given a wrong clock | 529 | 128 | 0 | 954 ms |

In 164 more trials one link was cut, and every chain had another way. None was revoked, and none off that link lost its grant. The slowest
of 331 ran again after 291 ms, or 373 ms where the leader failed too. `what-if` foretold who would be revoked in every trial.

#### On separate machines

Commit 03d7331, on nine virtual machines of 2 cores on shared AMD EPYC hosts, joined by a tunnel: five for controllers, two for agents,
and one for each recorder and three more agents. Both clusters ran on them at once, and so met the same faults. Everything used TLS,
and the records were checked as the manual then said with `--timed`. Repairs are timed from the earliest
moment at which a fault can have begun, so those times are up to 0.4 s too long.

| Fault | Times |
|---|---|
| A loss of power, with unsynced writes dropped: a controller's machine; all controllers at once; an agents' machine | 3; 4; 4 |
| A partition: both ways; one way | 4; 4 |
| A machine paused: of agents; of a controller | 5; 1 |
| A controller's machine destroyed and replaced | 1 |

| | 3 controllers | 5 controllers |
|---|---|---|
| `recorder.py` | `--seed 14203` | `--seed 14205 --ballast` |
| Requests; revisions | 67,205; 39,542 | 72,223; 36,605 |
| Puts in atomic changeovers; drains; plant changes | 1,455; 79; 45 | 1,382; 86; 48 |
| Repairs timed; median, longest | 66; 965 ms, 1,029 ms | 68; 968 ms, 1,027 ms |
| The same at ba59b47, with the witnesses cut off from one pair of controllers after another | 20; 162 ms, 1,083 ms | 21; 215 ms, 1,010 ms |

[The journal](machine-faults.md) has earlier records with slow and full disks and with wrong wall clocks.

## The seventh check

The sixth was repeated on one machine at 9b65497, after a2ce335 had changed how repairs keep room. [Its figures](#the-figures-at-9b65497) are from
campaigns with 2,638 faults, and 1,060 trials of priorities and cut links, with seeds from 151001. None had a violation. The load average was at most 49.

**Finding 16 was the checker's error.** The chain's own grant was `active` throughout, and it gave up only two rescues. Since 9b65497 the checker asks only
for the grants that had started, if any had. The kept record of seed 140703 passes it, and still fails the old one. Four doctored copies fail, in which
the chain ends with the rescue alone, with its own grant draining, with nothing, or revoked. Of 39,312 enumerated short histories, 7,488 take away
the chain's first grant after it has started, and the new checker flags them all. The two checkers differ in 120, where a displaced chain had one `active` and one `installing` grant.

**17. The checker can overlook the loss of a standby** ([since mended in part](#the-eighth-check)). A grant that is added during a false alarm can stay on as the chain's standby. The checker takes it for
a rescue for ever, and so excuses its later loss without any fault. The old one did that if the chain had no standby at the alarm; the new one also does if the standby
was still `installing`. Both cases are doctored histories, and no run has shown such a loss: 20 of the 24 new records were also checked for lost grants with the old rule,
and with one that excuses no chain with `standby: true`, and passed both. The other four were no longer there, since a run that passes keeps no record.

### The figures at 9b65497

The load average was about 33. In 274 of the trials the only spare node hung on the same two switches as what failed.

| `campaign.py --seconds 80 --parallel 1 --timed` | Faults | Requests | Repairs timed | Until running or revoked: median, longest |
|---|---|---|---|---|
| `--seeds 150001 150003` | 293 | 42,902 | 94 | 62 ms, 1,083 ms |
| `--seeds 150101 150103 --controllers 5` | 357 | 50,105 | 107 | 96 ms, 941 ms |
| `--seeds 150201 150203 --tls` | 260 | 43,098 | 107 | 66 ms, 959 ms |
| `--seeds 150301 150303 --controllers 5 --tls` | 304 | 47,307 | 139 | 135 ms, 972 ms |
| `--seeds 150401 150403 --silences` | 331 | 78,765 | 273 | 904 ms, 1,147 ms |
| `--seeds 150501 150503 --silences --controllers 5` | 384 | 77,193 | 278 | 902 ms, 1,200 ms |
| `--seeds 150601 150603 --silences --controllers 5 --tls` | 383 | 72,324 | 234 | 910 ms, 1,191 ms |
| `--seeds 150701 150703 --silences --tls` | 326 | 74,353 | 230 | 911 ms, 1,140 ms |

The first four had 94,615 revisions, 3,046 puts in atomic changeovers, 277 drains, 238 accepted plant changes and 39 damaged disks.

| The node or switch is | Trials | Of those, the leader failed too | A lower priority won | Longest until running or revoked |
|---|---|---|---|---|
| killed | 140 | 68 | 0 | 928 ms |
| stopped | 135 | 68 | 0 | 968 ms |
| silent | 117 | 60 | 0 | 956 ms |
| given a wrong clock | 509 | 112 | 0 | 950 ms |

In 159 more trials one link was cut, and every chain had another way. None was revoked, and none off that link lost its grant. The slowest
of 314 ran again after 297 ms, or 365 ms where the leader failed too. `what-if` foretold who would be revoked in every trial.

## The sixth check

The fifth was repeated at 03d7331 with new seeds, and had [campaigns with 3,535 faults and
3,400 trials](#the-figures-at-03d7331) of priorities and cut links, and [two records on separate machines](#on-separate-machines). The load average was about 47, and at most 60.

**Finding 14 is gone.** No lower priority won in 1,975 trials with a wrong clock, nor in 1,004 with other faults. 490 and 436 of them had a new plant, where
the only spare node hangs on the same two switches as what fails. The scripts still find the fault on 3416755: in 12 of 640 wrong clocks with the old plant, and
1 of 145 with the new. Each cluster also ran a chain that no fault touched. False alarms displaced some of those for a moment, and none lost a cycle.

**16. The checker flagged a chain that had kept its grant** ([since mended](#the-seventh-check); `campaign.py --seconds 80 --timed --silences --tls`, seed 140703: "lost a grant at revision 7460").
Two agents that had no fault were reported silent for 0.17 s, while they and others changed controller. The logs do not say why; the load average was near 60.

| ms | Revision | The chain |
|---|---|---|
| 0 | 7406 | is displaced by a false alarm on its node, and keeps its grant |
| 6 | 7409 | gets a second grant, on a node that has the other false alarm 1 ms later |
| 12 | 7418 | gets a third in place of the second, which never started |
| 177 | 7451 | is back on its own grant, and the third drains |
| 228 | 7460 | gives up the third |

Its own grant was `active` throughout, which is what the manual says of a false alarm. The checker excuses the release of a rescue only if the chain still has
*every* grant that it had just before, and there it counts the second, which was only `installing`. A copy of the checker that counts only started grants
passes the record. The checker in the repository was not changed for this check, and the seed was not run again.

### The figures at 03d7331

| `campaign.py --seconds 80 --parallel 1 --timed` | Faults | Requests | Repairs timed | Until running or revoked: median, longest |
|---|---|---|---|---|
| `--seeds 140001 140004` | 375 | 58,528 | 125 | 62 ms, 1,285 ms |
| `--seeds 140101 140104 --controllers 5` | 449 | 66,089 | 221 | 84 ms, 980 ms |
| `--seeds 140201 140204 --tls` | 363 | 58,684 | 121 | 67 ms, 972 ms |
| `--seeds 140301 140304 --controllers 5 --tls` | 397 | 65,375 | 132 | 99 ms, 1,044 ms |
| `--seeds 140401 140404 --silences` | 458 | 106,284 | 363 | 905 ms, 1,149 ms |
| `--seeds 140501 140504 --silences --controllers 5` | 526 | 102,580 | 349 | 905 ms, 1,213 ms |
| `--seeds 140601 140604 --silences --controllers 5 --tls` | 490 | 93,194 | 313 | 906 ms, 1,230 ms |
| `--seeds 140701 140704 --silences --tls`, with the flagged run | 477 | 99,143 | 326 | 906 ms, 1,132 ms |

The first four had 122,627 revisions, 3,986 puts in atomic changeovers, 364 drains, 324 accepted plant changes and 52 damaged disks.

| The node or switch is | Trials | Of those, the leader failed too | A lower priority won | Longest until running or revoked |
|---|---|---|---|---|
| killed | 323 | 143 | 0 | 945 ms |
| stopped | 351 | 174 | 0 | 1,011 ms |
| silent | 330 | 163 | 0 | 965 ms |
| given a wrong clock | 1,975 | 325 | 0 | 982 ms |

In 421 more trials one link was cut, and every chain had another way. None was revoked, and none off that link lost its grant. The slowest
of 872 ran again after 301 ms, or 426 ms where the leader failed too. `what-if` foretold who would be revoked in every trial.

## The fifth check

Since ba59b47, agents report silent links differently, and repairs keep room for higher priorities differently.
[The figures](#its-figures) are all from 3416755. The campaigns, with 3,575 faults, and two records on separate machines had no violation.

Priorities had a script of their own. Each chain takes 9 ms of a lane's 10, and the only other place has one or two lanes. What fails is an edge node
with one, two or three links, or a switch with two edge nodes behind it; the chains come in by different links. In half of the first 1,500 trials the leader
was also killed or stopped, from 0.2 s before the fault to 1 s after. Those had 3 or 5 controllers, with and without TLS. The other 1,750 followed up
what they found, with 3 controllers and no fault of the leader. On 595cb9d the script finds the old fault: in 4 of 57 silences and 22 of 63 wrong clocks.

**14. After a wrong clock, a lower priority could still take the last room** ([since mended](#the-sixth-check)). It did so in 2 of the first 287 such trials, and in 20 of 1,000 more: 4 times on a node
with two links, 8 with three, and 10 behind a switch. `what-if` had foretold the right order each time. The leader had no fault in those trials, and the manual's two exceptions do not apply.

| ms after the fault | Revision | A node with two links |
|---|---|---|
| 44.6 | 1931 | Priority 3 is displaced: one switch has reported its link |
| 45.3 | 1934 | Priority 8 is displaced: the node itself has reported both |
| 45.3 | 1935 | Priority 3 gets the last room |
| 902.2 | 1942 | Priority 8 is revoked |

All 22 look like this. The loser was displaced within 2.5 ms of the first chain, and the winner's grant came one to four revisions *after* that. So the plan
was probably made while the second verdict was on its way into the ledger, and was committed behind it. That is inferred from events and logs alone.

**15. After all controllers are killed, the counts that stand in for an unheard agent can be older than those already told.** A count of 1,493 came back as 987,
and a chain that was 6 s old had no row. `unheard_agents` was 1, and all was right again once the agent was heard. After SIGTERM nothing was lost.
The manual does not say how old the counts on disk may be.

No test in `tests/faults` or `tests/e2e` names the conditions `held` and `unreachable`, or asserts the value of `unheard_agents`.

[The two changed tests](ci.md#repeating-what-passes) were wrong as they stood, and lost no strictness that could be measured.

- `test_interrupted_moves.py` compared counts that the answer marked as stale. A lasting error of 3 cycles, up or down, was added to the answers: the old test failed in
  12 of 12 runs and the new one in 10. Both misses were 3 too many for the chain that moves to a later phase, whose reading is one short in 9 of 18 runs of
  *either* version. So neither is sure to catch that, and both catch the rest. The new one overlooks, by design, an error in only two of its five readings.
- `test_unheard_switches.py` has the same assertions. An agent did not yet know a new link after 1 of 100 plant changes, and no page promises that it does.

### Its figures

The campaigns ran four side by side, at a load average of about 17.

| `campaign.py --seconds 80 --parallel 1 --timed` | Faults | Requests | Repairs timed | Until running or revoked: median, longest |
|---|---|---|---|---|
| `--seeds 130001 130004` | 388 | 61,617 | 121 | 82 ms, 939 ms |
| `--seeds 130101 130104 --controllers 5` | 466 | 66,494 | 147 | 91 ms, 999 ms |
| `--seeds 130201 130204 --tls` | 370 | 62,871 | 164 | 81 ms, 955 ms |
| `--seeds 130301 130304 --controllers 5 --tls` | 419 | 65,890 | 164 | 102 ms, 946 ms |
| `--seeds 130401 130404 --silences` | 463 | 103,652 | 327 | 901 ms, 1,154 ms |
| `--seeds 130501 130504 --silences --controllers 5` | 515 | 96,679 | 335 | 907 ms, 1,234 ms |
| `--seeds 130601 130604 --silences --controllers 5 --tls` | 500 | 93,760 | 374 | 898 ms, 1,169 ms |
| `--seeds 130701 130704 --silences --tls` | 454 | 97,967 | 308 | 899 ms, 1,181 ms |

The first four had 133,953 revisions, 4,288 puts in atomic changeovers, 339 drains, 325 accepted plant changes and 53 damaged disks.

| The node or switch is | Trials | Of those, the leader failed too | A lower priority won | Longest until running or revoked |
|---|---|---|---|---|
| killed | 261 | 131 | 0 | 966 ms |
| stopped | 508 | 119 | 0 | 969 ms |
| silent | 784 | 151 | 0 | 950 ms |
| given a wrong clock | 1,287 | 131 | **22** | 914 ms |

In 410 more trials one link was cut, and every chain had another way. None was revoked, and none off that link lost its grant. The slowest
of 837 ran again after 287 ms, or 396 ms where the leader failed too.

The nine separate machines met as many faults of each kind as in the sixth check.

| | 3 controllers | 5 controllers |
|---|---|---|
| `recorder.py` | `--seed 13203` | `--seed 13205 --ballast` |
| Requests; revisions | 100,827; 62,797 | 108,692; 59,311 |
| Puts in atomic changeovers; drains; plant changes | 2,409; 121; 60 | 2,157; 130; 49 |
| Repairs timed; median, longest | 66; 1,008 ms, 1,067 ms | 66; 1,015 ms, 1,077 ms |

## The fourth check

Since a197e53, requests are held for a second at a time, with a short turn between, while a controller that has agents is far behind.

| Run, at ba59b47 | Result |
|---|---|
| 1,620 mixed faults, seeds from 115001 | No violation; the longest of 510 repairs took 1,051 ms |
| 1,471 faults of `--silences`, seeds from 115401 | No violation; the longest of 1,249 took 1,488 ms, on 5 controllers with TLS |
| [Four records on separate machines](machine-faults.md#two-clusters-on-the-same-machines) | No violation; the longest of 156 took 1,083 ms |
| A follower stopped for 20, 50 and 100 ms at a time, in a flood of 42,000 to 52,000 revisions a second | A dead node's chain was revoked within 0.98 s, and the longest put took 346 ms. The follower kept its agents only at 20 ms |

No run here is known to have reached a hold of a whole second. That rests on `pace_test.cpp` and on
[the burst with a stalled controller](first-figures.md#a-stalled-controller-in-the-burst).

The changed tests were read for lost strictness, and none was found.

- `test_silent_controllers.py` still fails on 5f5c97e, and the new test of the turns fails on a197e53. That test sets no least length for a turn.
- `session_test.cpp` now expects an agent to insist from 300 ms on, not 600, which is the change itself. It asks for that at every controller that
  refuses, within 0.4 s, where one within a second was enough.

## The third check

### Before it

- **13.** `campaign.py --silences` chases a witness from controller to controller. On 5f5c97e, 30 of 184 repairs were late, and the longest
  took 3,632 ms. On the parents of 42789e2 none of 185, 240 and 118 was, and the longest took 1,234 ms. The sum stays 1.7 s, and each
  further silent controller costs 0.1 s where it cost 0.6 s. Two limits remain: TLS handshakes of about 3 ms each for a crowd in the first 10 s
  after a start, and a starved follower that has all the agents.
- **12.** `no_cycle_is_counted_twice` bounds each count from above. Looking further found six more wrong counts where a sink hears late of a
  chain's fate. Five were mended (`test_late_news.py`, `tests/e2e/test_losses.py`). The sixth is by definition: during a move, a frame of the
  other spec does not stand in for a missed cycle.
- **200,000 storms from seed 10000001, at 42789e2**, found [a follower that was stuck for ever](cluster-simulation.md#a-follower-that-never-caught-up)
  (seed 10074628), and five chains counted one cycle short because a sink's clock was ahead. Both are mended. At dd6dd3f there was no violation in
  200,000 storms, 40,000 drills and 100,000 `--rolling` drills, all from seed 11000001.

### Runs

The code changed during the check, so the campaigns were run again with new seeds.

| Commit | Run | Result |
|---|---|---|
| dd6dd3f | 1,685 faults, four seeds each from 111001, 111101 (5 controllers), 111201 (TLS) and 111301 (both) | No violation; the longest of 631 repairs took 976 ms |
| dd6dd3f | 1,505 faults of `--silences`, from 111401, 111501 (5) and 111601 (5, TLS) | No violation; the longest of 1,022 took 1,198 ms |
| dd6dd3f | 250 deaths of a leader | No violation; p99 193 ms with 3 controllers, and 204 ms with 5 |
| dd6dd3f | Ten minutes of full load: 42.8 million changes, 71,194 a second | No election. The most memory rose from 913 MiB in the first minute to 1,051 in the last, by 3 MiB in that one |
| dd6dd3f | [Four records on separate machines](machine-faults.md#two-clusters-on-the-same-machines) | No violation; the longest repair took 1,127 ms |
| a197e53 | 1,660 faults, 1,464 of `--silences` and 250 deaths of a leader, seeds from 113001 | No violation; the longest of the campaigns' 1,582 repairs took 1,227 ms. The deaths are [in the manual](#on-one-machine) |

The campaigns of a197e53, with up to nine clusters side by side, at a load average of about 22:

| `campaign.py --seconds 80 --parallel 2 --timed` | Faults | Requests | Repairs timed | Until running or revoked: median, longest |
|---|---|---|---|---|
| `--seeds 113001 113004` | 392 | 60,621 | 178 | 80 ms, 916 ms |
| `--seeds 113101 113104 --controllers 5` | 468 | 69,076 | 117 | 91 ms, 921 ms |
| `--seeds 113201 113204 --tls` | 372 | 62,171 | 149 | 58 ms, 1,227 ms |
| `--seeds 113301 113304 --controllers 5 --tls` | 428 | 69,558 | 140 | 85 ms, 1,012 ms |
| `--seeds 113401 113404 --silences` | 456 | 107,837 | 362 | 908 ms, 1,151 ms |
| `--seeds 113501 113504 --silences --controllers 5` | 531 | 99,008 | 325 | 908 ms, 1,203 ms |
| `--seeds 113601 113604 --silences --controllers 5 --tls` | 477 | 96,592 | 311 | 906 ms, 1,144 ms |

The first four had 136,798 revisions, 4,634 puts in atomic changeovers, 354 drains, 313 accepted plant changes and 52 damaged disks.

### Upgrades

From 5f5c97e, under the recorder's load and with `--timed`, by a script that was not kept. The first six rows were run on both dd6dd3f and a197e53.

| Case | Result |
|---|---|
| All controllers stopped or killed, and started from the new program; with and without a snapshot | Ready within 0.3 s. No violation |
| Controllers one by one, on 3 and 5, with faults in the plant | No violation |
| Old controllers with new agents, and the reverse, under the campaign's faults | No violation |
| Controllers and then agents, and the other order | Nothing revoked. Chains through a restarting agent lost cycles, up to about 40 in a row, which the checker reports. With the new program on both sides they lost as many: a restart is a short failure of the node |
| An old controller needs a snapshot that a new one took | It installs it, logs `failed` with "the ledger has format 2, and this program reads 1", and exits with 5, at every start. The new program opens that directory and is ready in 0.4 s. No violation |
| A new controller needs an old one's snapshot; the old program restores a new backup | Both work |
| The old program on a directory that the new one has opened | `controller`, `recover` and `init --replace` refuse it: "mark has format 3". So going back needs a backup and empty directories |

### Changes to the checker

- `damaged_disk` could draw `notes`, which is ignored if damaged. It now always damages another file, and half the time `notes` too.
- With TLS an agent has a connection to every controller, so its sockets no longer show which it follows. `silences.py` now asks the
  cluster. `test_silent_controllers.py` still fails on 5f5c97e. With TLS the order of an agent's further tries stays unknown.

### Smaller trials

- **Spare connections.** With TLS and five controllers, 11 agents had all theirs 10.1 s after the cluster was ready, or a controller had restarted. After 40
  pauses of controllers, every process had as many open files as before.
- **A slow follower in a flood** of 40,000 to 90,000 revisions a second, stopped for 20 to 250 ms at a time. In the one trial in which it kept its agents
  to the end at a197e53, the longest put took 340 ms. A dead node's chain was revoked within 0.98 s in every trial that had one.
  From the fourth pause of that node on, its new chain was refused. That looked like an effect of the slow follower, but it also happens without one, and
  fits the rule that a link is `held` after three losses in 30 s.
- **Not tried:** the stuck follower on real processes. It needs a branch whose term lies between two of the leader's, which only the simulation is known to reach.

## The second check

### What was run

| Commit | Run | Result |
|---|---|---|
| 4dff8c8, 35f6027 | 1,990 and 854 faults on real processes | No violation. The records are lost. |
| 7383f9e | 1,681 faults, `--timed`, seeds from 91001; 250 deaths of a leader | No violation; the longest repair took 1,129 ms |
| 7383f9e | 40,000 drills from seed 1000001 | No violation; the longest took 1,900 ms |
| 7383f9e | 100,000 storms from seed 1000001 | **27 violations**: finding 7 |
| 89e59c2 | 1,699 faults, seeds from 92001; 250 deaths of a leader | No violation; the longest repair took 1,130 ms |
| 89e59c2 | 200,000 storms and 40,000 drills from seed 7000001, which the fixes had not seen | No violation |
| 89e59c2 | Four records on separate machines | **One violation**: finding 10 |
| b9eb2a8 | 1,727 faults, seeds from 93001; 250 deaths of a leader; two records on separate machines | No violation; the longest repair took 937 ms on one machine, and 1,049 ms on separate ones |
| b9eb2a8 | 200,000 storms and 40,000 drills from seed 8000001 | **One violation**, in a storm: finding 11 |
| cbe3a6f | 1,688 faults, seeds from 97001 | No violation; the longest repair took 958 ms |
| cbe3a6f | The storm of finding 11 | No violation |
| cbe3a6f | 40,000 drills from seed 9000001 | No violation; the longest took 1,840 ms |
| cbe3a6f | 200,000 storms from seed 9000001 | **One violation**: finding 13 |
| d0366b9 | 1,701 faults and 268,868 requests, `--timed`; four seeds each from 98001, 98101 (5 controllers), 98201 (TLS) and 98301 (both) | No violation; the longest of 332 repairs took 1,287 ms |
| d0366b9 | 100,000 storms from seed 9500001 | No violation. Seed 9008313 was not among them, and finding 13 stayed open |

These were run by scripts that were not kept: the ten minutes on 89e59c2, and the rest on b9eb2a8. The referee is a separate
implementation of the model, outside this repository.

- **Proofs.** The referee proved all 70,285 grants of the 18 records.
- **The reference changeover and storm**, seed 9305, with 524 agents. The referee passed 30 live ledgers, and each was equal to
  the three streams at its revision. Healthy paths were on time in 99.992% of 33.2 million cycles, and missed none but from jitter.
  Of 596 displaced chains the slowest ran again after 94 ms, the longest gap at a sink was 130 ms, and none was revoked.
- **Ten minutes of full load.** Six clients sent keyed changeovers of 2,000 puts or retires without a pause, on 4,000 edge nodes:
  42.1 million changes, refusals included, and 110 snapshots at each of three controllers. The simulation ran beside it, at a load
  average of up to 30. There was no election.
- **An upgrade.** 54412a0 made 240,000 keyed changes, wrote a backup and was killed: once with all of it in the log, and once
  with a snapshot of 46 MB. From the directories and from the backups, b9eb2a8 had the same 2,210 chains, plant and cordon, all
  of a sample of 2,430 retired statuses, and the first decision for each of 453 requests. From the log it also had the last 250,000
  revisions. The same held with b9eb2a8 as the writer, whose keys and retired statuses are encoded.

### What it found

**7. The fixes for the two seconds revoked healthy chains.** 26 of 100,000 storms revoked one, and one more cost it cycles. In
most, a switch had lost only its controllers, and a device on it had a second link that had failed before. The device was
taken for dead. `test_unheard_switches.py` does that to real processes in four seconds; it passes on 54412a0 and failed on
7383f9e. [The fixes](two-seconds.md#the-fixes-revoked-healthy-chains) led to two more cases.

No campaign could have found it. The injector plays one scene in the plant at a time, and each device of its plant has one link.
CI's 1,500 storms would meet a fault of this rarity about one time in three. Overlapping faults in the plant are still covered only
by the long simulation and three small tests, so a change to the verdicts needs the long run.

**8. A retried plant change said that nothing had changed.** It had the first attempt's revision, but `"changed": false` and
empty lists. The answer now has `repeated`.

**9. A start right after a kill failed.** A killed controller with a full table of keys takes 50 to 150 ms to go, and holds its
directory's lock until then. `down` no longer saw it, and `up` exited with 5. A controller now waits for the lock.

**10. Each move to an earlier phase left one cycle out of the count.** The frame was carried, and no miss was recorded. A chain
that was moved 1,011 times in one long record counted 440 cycles too few, and the checker allows 300 for a late report. Every
campaign's record had it too, about 90 in 80 s, and so did 54412a0. The first guess was a cut of the management network, during which
that chain had been `displaced` for 4.40 s. That was chance: 433 of its moves were to an earlier phase, and in four other
records the two numbers agreed within two. The checker stayed as it was, and `test_moves.py` is the short form.

**11. One storm in 200,000 still revoked a healthy chain** (`--seed 8011344 --controllers 3`, on 89e59c2 too). An edge node has
links to two switches. The first is killed, and 0.4 s later the node loses only its controllers. The second has had no controller
for 1.6 s by then, and is given them back 0.4 s later. The third switch is dead too, another edge node has no controller, and
the leader changes five times. The node is
taken for failed with the first switch, though its link to the second was never suspect and carried the chain.
[Fixed](two-seconds.md#the-fixes-revoked-healthy-chains) in cbe3a6f: that seed passes, and 200,000 new storms revoked no healthy chain.

**12. Mended: a move that the controllers' outage interrupted was counted twice.** All controllers lost power 40 ms after a move was admitted.
By their return that chain had counted 229 cycles more than its neighbours, all on time, presumably those of both grants. No
promise bounded the count from above, and no check did. [The cause and the fix](dead-sinks.md#counted-twice-or-not-at-all).

**13. Mended: one storm in 200,000 left a chain on a failed path after two seconds** (`--seed 9008313 --controllers 5`). It failed on
7383f9e, 89e59c2 and b9eb2a8 too, so the fix for 11 did not cause it. The agent of `sw2` is killed at 2.79 s, and that is the only fault in
the plant. The link `l18`, from `sw0` to `plc2`, is `suspect` at 2.95 s, and its chain `c4` is `displaced` without a second grant. At 4.79 s
the link still has no verdict, though five other links have failed and five other chains are revoked. In between, controllers crash ten
times, two are cut off, and the leader changes seven times. The sum of 1.7 s allows for one fault of a controller, but the promise asks only
for a working majority, and by the simulation's check there was one. The check did not find the cause, which is now in [two-seconds.md](two-seconds.md#three-silent-controllers-in-a-row).
The trace ends at the violation, so it does not show how long the repair would have taken.

The upgrade's check was at first wrong twice, where the manual or the specification was right: a restore gives every status a new
revision, and a controller that starts from a snapshot has only the revisions after it.

## The first check

The load average was 15 to 130.

### Its runs

| `campaign.py --seconds 80 --timed`, a third each on 3 controllers, on 5, and with TLS | Runs | Faults | Requests | Violations |
|---|---|---|---|---|
| 41ef7e7, seeds from 81001 | 18 | 1,693 | 277,004 | none |
| 0f79bb6, seeds from 83001 | 12, and 2 again | 1,340 | 247,307 | none; see below for the two |
| 880dbc8, after the last fix, seeds from 85001 | 9 | 869 | 145,065 | one: finding 5 |

On 880dbc8 the recorder also ran through faults that its injector lacks, with no violation:

- **A real network**, of five namespaces on a bridge, with TLS. Ports were unplugged silently for 2 to 15 s: the leader's,
  a majority's, all controllers', and that of three agents; the leader was twice made deaf, and once replaced by an empty
  one. All were ready within 1.3 s of each repair. 10,771 requests.
- **Slow syncs**, of 0.2 to 6 s, by a preloaded library, on the leader, a follower and all. 5,791 requests. With 300 ms on
  any one disk a put took at most 33 ms, and on any two at least 312 ms: an answer waits for a majority's sync.

The reference changeover and storm were repeated there with a new seed. The referee passed 28 live ledgers, healthy paths
were on time in 99.992% of 33.4 million cycles, the longest gap was 230 ms, and nothing was revoked.

### What is promised, and the evidence

"Records" are the runs above. "Once" is a script that was
not kept, because it is slow, timed, or needs the referee: a separate implementation of the model, outside this repository.

| Promise | Evidence |
|---|---|
| Admitted is saved; revocations are told and free their budget at once | Records |
| No overbooking | Records, at every revision. Once: the referee passed 25 live ledgers of the reference changeover and storm, and over 5,000 taken between random plant changes |
| One order; gapless streams; linearizable reads, writes and `If-Match` | Records. Once: three streams of each reference run were equal, and equal to every ledger read |
| In doubt, never grant | Records. `test_manual.py`: a clock 3 µs off, where 1 is allowed, gets no grant |
| Every grant proves its deadline | The checker walks a grant without jitter only. Once: the referee proved all 48,080 grants of 18 records |
| On time | Reference changeover: 99.992% of 18.1 million cycles; storm, healthy paths: 99.992% of 15.0 million; no miss but from jitter |
| Two seconds | Records, **with one miss**. Storm: the longest gap was 230 ms, and none of 555 was revoked. Once: the hub, both racks, a device, its link and its clock each gave a revocation in 0.91 to 1.01 s; with 1.5 s of `startup_us`, a chain ran after 1.59 s |
| Healthy chains, moves, drains and standbys lose no cycle | Records. `test_manual.py` adds drains of a link and a switch. **Broken by plant changes; see below** |
| A repair keeps the phase; a grant's phase and hops never go back | Once: 815 of 815 repairs; all grants of 18 records |
| A standby is disjoint and in phase, or refused | `test_manual.py`. Once: 2,661 of 2,666 statuses; see below for the rest |
| Priority orders repairs; `what-if` foretells them | `test_manual.py` |
| A deadline on offer is admitted; `max_miss: 0` misses nothing | `test_manual.py` |
| Refusals, dry runs and 429 change nothing; a key's first decision stands | Records |
| Atomic changeovers are all or none | Records. Once: 12 of 3,000 changes while the leader or all were killed; none was partial. 12 more, one by one, were completed by a retry |
| 250,000 revisions, keys and retired statuses are kept | Once: the first key and status after 248,000 changes, and the last 250,000 of 331,224 revisions, also after all had restarted |
| A backup, and a list's pages, show one revision; a rolling restart is safe | `test_upkeep.py`, under load and TLS |
| A restore keeps grants and keys, stales old revisions, and agents follow | `test_manual.py`. Once: 14 restores, 14 overrides and 14 cold starts cost a running chain no cycle |
| A full disk stops its controller, and loses nothing | Once, under the recorder's load: a small file system was filled 6 times, twice on all three at once. Each controller that stopped gave status 5; no violation in 6,699 requests |
| No quorum gives 503 after 2 s | The longest in 18 records took 2.5 s |
| The README's and the operations page's commands work | By hand, with the package's binary: certificates, renewal, a new token, a foreign authority, backup, restore, `recover`, a new node |

The figures of speed in the manual were not measured again here.

### Findings

**1. A plant change cost healthy chains cycles.** It was found by racing random plant changes with random specs, and reading
the sinks' counts as well as the ledger: 8 of 64,872 cycles were lost with no fault at all. One kind of change at a time
showed two causes. Removing a link right after a move lost about 12 cycles each time, and removing a lane right after a
retirement hit the chain in the *other* lane. The ledger frees a budget when plant time passes the last deadline, but
agents carry frames up to a tick later. The first test did not fail, because its 40 ms deadline outlasted the tick; that
is also why no record had shown it. With 5 ms it failed every time, and is `test_plant_changes.py`.

A plant change now waits for such frames, and 80 further rounds lost nothing. The price: while 100 puts a second raced
with them, 75 of 227 plant changes got 429, where none had before. Since it starts
again only for a grant that might break, 16 of 441 do.

**2. "Two seconds" has an exception that its page left out.** With 10 of 11 agents paused, a chain stayed `running` for the
8 s that it was watched, though a quorum worked and a neighbour had reported the silence. That is meant: the one agent
that is heard may be the island. It is now among the promise's assumptions.

**3. A dead grant was labelled as the standby** for up to 0.8 s of a repair, though it shared a node with the new grant.

**4. A bare loopback host meant http** to the client commands, where the manual said https. Both this and 3 are mended.

**5. A revocation after 2.14 s** (seed 85103, 5 controllers, load about 30). A node's clock was skewed 0.05 s after a
plant change. Its chains were displaced after 0.35 s, which is late, and the verdict `failed` came 1.8 s after that, not
0.9 s. All five controllers answered throughout, and there was no election. A follower had just restarted, and the leader
was cut off from agents at 1.06 s. 54 tries with those circumstances, one or two at a time, all took 0.93 to 1.03 s. The
late revocations under overload have the same long wait for the verdict, so load may not be their cause.

[The drills](two-seconds.md) later reproduced late repairs of both kinds, and those are mended. That they were the same as these
three is likely, and not proven. What had been ruled out before: the 2.25 s case was run with a log line for any suspect link whose silence was older than
1.2 s, and it printed nothing then: so there the witnesses dated the silence 1.3 s after the pause, and the suspicion was late, not the verdict.
Client throughput fell eightfold over the same 1.3 s, which fits starved agents, since they count silence in their own ticks. The 2.14 s case
already had the rule that counts the 0.9 s from the ledger's suspicion, so there no fresh accusing report can have been judged for 0.9 s. In all
three a controller had restarted within the 3 s before. Eight more runs with verdicts and accusations logged (248 repairs, the longest 1.62 s) did not
reproduce it. They did show accusations that reached the leader a second or more after the silence began, and then waited a further 0.5 s, because
"has kept it up" is counted from when a controller first sees them. The witness now dates that, and the leader logs each verdict
with its witnesses' ages.

**6. A live load could refuse what `schedule` admits.** In one of four loads of the reference steelworks, 3 of the 3,000
chains got `no_room`. One after another, all of them fit. [False alarms](refusals.md#no-room-for-a-second) had taken the room
for a moment, and such a request now waits.

### Not done

Separate machines could not be had for this check. So it has no real loss of power, and no step of a machine's
own clock. Only the seeded simulation shows that what was synced is enough to start from.

### What looked like a finding, or was never explained

- Two records showed 30 grants without a quorum. In both, a paused controller began to answer at the same instant, in
  separate clusters: the shell that had started the campaigns ended then, and the kernel continues the stopped members of
  an orphaned process group. The fault was not in force. Both seeds were run again under `setsid`, and only those runs count.
- On an overloaded machine the checker took the release of a second grant after a false alarm for a healthy chain's loss.
  It now excuses a grant that was added during a displacement, if the chain still has all that it had then. Of four such
  records three then passed; in the fourth a chain had really left its grant, on a link that was `held`.
- One walk through the operations page had 26 misses from `host_lag` at a load of about 100. Three more walks, and the 42
  restarts above, had none.
- One run of `test_manual.py` and `test_upkeep.py` failed at a load near 130, and its output was lost. 30 further runs passed.
  With eight side by side on two cores, the two of `test_upkeep.py` were cut off after 70 s; alone there it takes 15 s.
- One early run with random plant changes had 10 misses from jitter in 40,119 cycles, where at most 4 are expected. No later
  run had more than 1.
