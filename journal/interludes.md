# Counting the cycles between two duties

## The problem

A change that is aborted in the last 0.1 s and a period before its instant may or may not run. The ledger made neither version due until the way back, so those cycles were in no count
([N1013](bugs/n1013-uncounted-cycles-of-a-cancel.md)). In a scene with six such cancels the sinks heard `failed` 44 times, and counted none. The old spec's cycles were missing too if the source had not switched.

## The options

Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| The old duty goes on | It counts false misses if the new spec is slower, has another sink, or is a retire. |
| The sources always switch, so that the ledger knows | A spec would run that was cancelled in time. |
| The source confirms what it did, and the ledger adds that duty | A chain has one duty, and the next has begun by then. Two cameras may have done different things. It is the only one that would also count lost frames. |
| **The sink counts the frames that come** | Chosen. All 44 are counted. Frames that are lost without news are not ([N1350](bugs/n1350-lost-in-an-interlude.md)). |

The ledger keeps a chain's last interlude, which goes to the agents with its grants. The ledger also notes the aborted version's sinks among the ended duties, since a controller takes no row from a sink that never had the chain.

## Wrong guesses

- I first left out the frames that a duty's period covers. A period runs from release to release, so the last one hid two frames of a quicker spec. The test is now by whole cycles.
- I derived the interlude from the end of the last duty, to store nothing. A later spec that overlapped the old one then counted its first frames too, and so did a chain that was put again after a retire. The simulation found both in 700 seeds.
- I counted frames that came as `no_grant`. A later order had withheld those, so they were false misses, in 5 of 400 seeds.

## The check

`Dues` now allows each row one count for each cycle of an interlude. It does not demand them; the scenes do.

Seed 147001976 seemed to count three cycles too many on 33f1c152, but the check was wrong. In a cancelled change both cameras sent, each to its own sink, and the sinks counted 24 and 6 frames.
Their rows have one name, and the check allowed the larger of their bounds, 25, and not the sum. With only that mended, the seed passes on that commit.

## A camera that has switched by hearsay

A check on real processes, from before interludes, found 7 and 12 good cycles in no count. A change was cancelled while its camera was cut off from the controllers and had switched on a neighbour's word.
`TheCyclesOfACameraThatHasSwitchedByHearsayAreCountedIfTheChangeIsCancelled` stages that, and those cycles are now counted.
In 6 of its 96 cancels, a quicker spec's last frame lay in the first cycle of the way back. That cycle counts once, so the frame is in no count.

## An open seed

`--seed 1075 --controllers 5 --with attached move other_camera timed_change cancel agent_cut_off` loses cycles on a healthy path, with and without interludes.
A change was aborted 0.2 s before its instant, which is in time, but that entry was applied 0.34 s later. The camera had stopped by then. No fix was tried.

## The rules in 0.7.0

### What a sink counts

Simulated frames carry virtual times. A hop spends only the frame's own budget and the slot's physical capacity, draws its jitter, and
holds the frame until its virtual time has come. So a crash loses what the node holds, and a slow host makes no frame late.
For a second after a new spec has kept its grants, they get the smaller size and time and the later deadline of the two specs.

If the sink's own agent stalls for 0.25 to 2 s, what was due meanwhile and does not come counts as `host_lag`.

A good cycle is counted when its deadline has passed, and a miss 250 ms later. The ledger's **duties** say which cycles were due. A duty passes with the frames, so no count
waits for a trial's verdict. A frame of any version counts for the cycle in which it was released, unless two simulated versions overlap. Cycles of a chain that had already ended are taken back when the sink
learns of the end, if that is among the ledger's last 250,000. Each agent remembers the counts of its last 100,000 ended chains.

An abort just before the switch leaves an **interlude** between two duties, since nobody knows on which version the sources send meanwhile.
No cycle is due in it. Each frame that reaches a sink counts, once the last has had its time (`dataplane/interludes.cpp`).
An agent that has all of a chain's sources, and has heard in time, goes on with the old version and says so in its confirmation. The ledger passes that on, and the sinks then expect and count every cycle until that version ends.

If an operator commits a move to other sinks before its sources have confirmed, the duty stays with the former sinks until they have (`ledger/grants/duty.h`).

After a timed change, a sink counts from the instant, whether or not the new spec has started.

A sink that starts while its chain is running counts from the first frame, if that comes within a second and with no new grant.
