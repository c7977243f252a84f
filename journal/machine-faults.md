# Checking the promises on separate machines

## The problem

On one machine a killed process keeps its page cache, a cut is something that the process does to itself, and all share one
clock. So three things had no test outside the simulation: that a sync is enough to start from, what a real one-way network does
to TCP and UDP together, and a step of a machine's clock. The recorder could already watch such a cluster, but its timed checks
need to know when each fault was in force, and there it does not cause them.

## How the checker learns of the faults

| Option | For | Against |
|---|---|---|
| The injector logs in to the machines | Exact times, a seed | It cannot cut a machine's power, and ties the test to one way of reaching machines |
| A beacon on each machine, with the faults inferred from its silences | Times to 10 ms, and it would show a host's stalls | A second failure detector to get right, and blind to disks. Not built. |
| **A plain list, with a bracket of time for each fault** | Works with any means of causing faults | The bracket is 0.1 to 0.6 s wide |

The bracket is spent against the cluster. A repair is timed from the earliest moment at which the fault can have begun, and
"no grant without a quorum" uses only the time in which it was certainly in force. So the times of repair from these runs are
upper bounds, 0.1 s or more too long.

The agents were placed so that healthy chains cross machines: `east` and `safe-1` on one, `west` and `safe-2` on a second, and
each rack with two spare nodes on a machine that is made to fail. A machine's death is then three or four nodes at one instant,
which the local injector never does.

## What it found

Disks, power and clocks broke nothing. All three findings are about who can be a witness.

**1. A deaf machine kept its chains** (54412a0, in both records). A one-way partition let an agents' host send but not receive.
Its neighbours heard its keep-alives and accused nobody. It heard nothing, but had lost its controllers too. One report did get out
before TCP stalled, so its chains were moved in 0.5 s. A second later that witness was `unreachable`, its accusation lapsed, and
the chains were moved *back* and shown as `running` for as long as the fault lasted. Neither the simulation nor the fault socket
had a link that fails one way. A keep-alive now says that its sender hears nothing, so both ends report.
`test_deaf_agents.py` reproduces it on one machine, with a relay in front of the agent.

**2. A dead machine behind an unheard hub kept its chains.** `east` lost only its controllers, and then a rack's machine was
paused. The other rack accused the dead nodes, but the link from the hub had no witness, so they might have been alive behind it.
The chains stayed `running` for the 4 s of the fault. A node that falls silent to the controllers and to all its heard neighbours
at one moment is now failed. The test is `test_witnesses.py`.

**3. A bad management network has no bound.** With a round trip of 80 to 120 ms and 5% loss between agents and controllers,
agents keep changing controller. Once in six such faults, a second grant waited twice for an agent that had just become
`unreachable`, and the chain was revoked after 1.99 to 2.04 s, though healthy nodes had room. The other five took at most 1.36 s.
This was not mended. It is now among the promise's assumptions.

## Where the checker was too kind

The deaf machine showed it: of the chains that went back to the dead path, it named only those that had never left.

- A repair that was undone counted as a repair. `no_chain_returns_to_a_failed_path` raised that record's findings from 3 to 11.
- A chain that was granted a dead node in the 40 ms before anyone knew was not timed.
- A fault that came while the majority was away was not timed at all. It now counts from the majority's return.

## What looked like a finding

- A partition put the hub and three other agents with two of five controllers. The majority revoked their chains, which were
  running on time among themselves. From its side that cannot be told from their death, and the manual says so. The list of faults
  had named only the links between the sides.
- In one record the recorder's time ran out while a destroyed controller was still missing and the others had lost power, so it
  reported that the cluster did not come back. It rightly waited. With an empty machine in that place it started, and its ledger
  was the last one that the streams had told. The recorder now ends on a signal.
- One election had no cause but a fresh alarm, which shortens the followers' patience with the leader. It cost 190 ms.

## Records up to b9eb2a8

Six earlier records, of commits up to c149f67, gave the findings above. Their files are lost. The records below were taken on eight
machines of 2 cores, with TLS. One agents' machine, with `rack-a` and three spare nodes, was made to fail. `east`, `safe-1`, `rack-b`
and the fourth spare were on a second, and the other agents beside the recorder.

| Commit | Controllers | Ballast and direct writes | Requests | Repairs timed; longest | Violations |
|---|---|---|---|---|---|
| 89e59c2 | 3 | no | 97,645 | 34; 1,096 ms | One: [a moved chain's count](outside-check.md#what-it-found) |
| 89e59c2 | 5 | yes | 71,917 | 22; 1,079 ms | none |
| 89e59c2 | 3 | yes | 45,375 | 10; 1,006 ms | none |
| 89e59c2 | 5 | no | 59,061 | 32; 1,131 ms | none |
| b9eb2a8 | 3 | no | 80,679 | 32; 1,049 ms | none |
| b9eb2a8 | 5 | yes | 69,012 | 21; 1,047 ms | none |

The last two repeat the seeds and faults of the first two. Each had 9 or 11 losses of power, 10 or 7 partitions, slow and full disks,
wall clocks off by an hour or ten days, and a replaced machine. The fourth also had the agents' machine lose power while no controller was up, and destroyed and replaced it.

- **Small machines skip the newest write path.** A controller makes direct, polled writes only with 8 cores or more. A preloaded
  library reported 16, and counted about nine direct writes for each `fdatasync`. So the two kinds were mixed in one log when the
  power went. A direct write survives this loss of power whether or not it was flushed, so `O_DSYNC` itself is taken on trust.
- **The loss of power was checked too.** With `fdatasync` made to do nothing, one loss of power at all three controllers damaged
  every directory. They said so and waited for an operator, and the checker failed the record. With real syncs no controller
  logged damage, as far as the logs go: those of destroyed machines are lost.
- **A full disk takes its time.** Without ballast a controller ran on for 5 s or more after its disk was filled, and some were
  still running when the room was given back. With ballast most stopped within a second. Every stop had status 5. Where the moment
  is not known, the list has the fault as certainly in force for no time, so it excuses a repair and proves nothing of the quorum.

## Two clusters on the same machines

At dd6dd3f a cluster of three and one of five shared nine machines of 2 cores, with the agents placed as before, so that one list of faults served both. A
loss of two controllers' machines then takes the majority of one and a minority of the other.
Neither record had a violation, and no surviving log shows damage. These records have no direct writes, full disks or steps of a clock.

| Fault | Times |
|---|---|
| A loss of power, with unsynced writes dropped: one or two controllers; all controllers at once; an agents' machine | 4; 4; 4 |
| A partition; one way | 8; 4 |
| An agents' machine paused | 4 |
| Slow disks, of 20 or 30 operations a second | 2 |
| A controller's machine destroyed and replaced | 1 |

| | 3 controllers | 5 controllers |
|---|---|---|
| `recorder.py` | `--seed 11703` | `--seed 11705 --ballast` |
| Requests; revisions | 145,229; 95,417 | 156,116; 90,382 |
| Puts in atomic changeovers; drains; plant changes | 3,761; 132; 78 | 3,430; 144; 66 |
| Repairs timed; median, longest | 46; 924 ms, 965 ms | 60; 372 ms, 997 ms |
| The same in a second record, with the witnesses cut off from one pair of controllers after another | 23; 155 ms, 1,069 ms | 19; 174 ms, 1,127 ms |

None of their repairs was timed under a changing majority. So in a second pair of records (seeds 11713 and 11715), the agents' machine was paused three times while the
witnesses' machine was cut off from one pair of controllers after another, as little as 0.5 s apart. Those cuts were left out of the list, so that they excused nothing. The longest
of 42 repairs took 1,127 ms, and there was no violation.

All four were taken again at ba59b47, after changes to when an agent insists on the leader and to how long requests are held. The second pair had
seeds 11813 and 11815. None had a violation, and no surviving controller's log shows damage. The longest repair took 1,083 ms. [The outside check](outside-check.md#on-separate-machines) has a later run.

## Beyond the promises

These two are from the earlier records. With 2% loss, 5% reordering and 2% repeats on everything that the agents' machines sent, for 25 s, no chain was displaced.
After a loss of power on every controller and every agent's machine at once, the chains ran again.
