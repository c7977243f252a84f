# N64: plant time went back at a restart

**Found by** two independent testers that are models.

**How it showed.** After `down` and `up`, instances were named twice. A timed change that had been made was undone for a second. The one agent
that had outlived a loss of power was set back, and forgot the outage.

**Cause.** Unless two agents knew the time, it went on from the last entry of the log, which the agents had run past.

**Fix.** Each controller saves by how much its own wall clock is ahead of plant time. When no agents know the time, the controllers tell each other
what their wall clocks make of it, and take the latest time that a second one bears out. A controller with nothing saved, as after a restore,
goes by the wall time that snapshots and backups now hold. For a backup of 0.3.0 it uses a timed change, or else the last change of a chain.

**Tests.** `WallClocks.*`, `test_interruptions.test_plant_time_does_not_go_back_to_that_of_a_restored_backup`, and `test_interruptions.test_no_instance_is_named_twice_though_the_agents_outlast_the_log_and_then_stop_too`.

**Not chosen.** A margin on top of the log's time cannot work: chains run on without controllers for any length of time, and agents have no disk.

**Cost.** New fields in the notes, the snapshot and the controllers' pongs. A restart with a controller missing waits up to 300 ms for it.

**What failed.** In the simulation every controller's wall clock jumped by minutes at each start. In two seeds of 1,000, two jumped alike, which no
controller can tell from a long outage. Now only one of them jumps, and all still lie years apart and run backwards.
The simulation then showed that a lone controller believed its wall clock after 300 ms, before running agents had dialled again. It now gives them 3 s.
If they have restarted too, its clock is the only one, and is believed. So in the simulation a lone controller's does not jump.

**In 0.5.0.** That one wall clock in the data of 0.3.0 can set plant time back is a stated limit of [the conversion](../converter.md).

With no wall clocks to go by, the vote used to close 0.9 s after the first agent had called. Running agents that had yet to dial again were then set back. It now stays open for 3 s while a known agent is absent, which is what dialling again can take.
`PlantClock.AgentsThatHaveToDialAgainAreNotSetBack` failed before.

## The disks remember too

We had called the rest a limit of any system, since nothing tells how long the outage was. But no name comes twice if time only goes on from where it *had been*, and disks can tell that.
The log could not: an idle plant writes nothing, so its last entry may be days old.

| Who saves plant time | When | Who goes by it |
|---|---|---|
| Each controller, with its counts | Every 10 s, and less often on a large plant | All controllers, when neither agents nor wall clocks know better |
| Each agent with a `--data-dir`, on a thread of its own | Every 5 s | The controllers, if a second agent bears it out. After a boot its own carrier serves nothing until 10 s past it, if time [can have gone back](n2035-drain-onto-a-rebooted-host.md). |

Wall clocks that are behind such a time are disproved by it, also if they agree.

**Not chosen.** Adding the 10 s at the controllers would spare the agents their wait, but could make a timed change early.

An agent that was running when time went back used to save the earlier time over the later, and so repeated instances if it booted during its wait. We found that by reading. The later time now stays on the disk.

**Tests.** `Blackout.N64*` and `TimeMarks.*`.

**Cost.** One small synced write in 5 s on each agent's disk, from feature version 5 on. After such a restart, a machine that is back within 10 s of its last write serves its devices only after those. New fields in the notes, the pongs and an agent's hello.

**What is left,** all of it only if no two wall clocks are right:

- A device's agent without a `--data-dir` has booted. It repeats what it served after the last time that others have saved. Nothing remembers that.
- Agents ran for over ten minutes without controllers, and fewer than two with a disk call within 3 s of the first. One alone may not move plant time, and we do not stop a line for longer than that.
- Wall clocks that are all ahead alike look just like a long outage.

## Two clocks that are ahead

Two of three clocks came back two hours ahead, as if they kept local time. They bore each other out, and a change that was set for an hour later was made at once.

The two readings cannot be told from two right clocks after a long outage, beside one that has stood still. But a change that comes late does less harm than one that comes early, and `status` names it as `off_time`.
So while a change is timed, the controllers wait up to 10 s for every clock, and take the earliest reading that the disks do not disprove.

**Not chosen.** Always taking the earliest would let one slow clock set plant time back, where a time that is ahead harms nothing.

**Cost.** While a change is timed, one clock that has stood still makes it late by the outage. A cold start with a controller missing then takes 10 s longer.

**Tests.** `WallClocks.N64*`, and the tester's script.
