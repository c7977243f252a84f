# Keeping time when clocks drift or are slewed

Plant time was a host's monotonic clock plus an offset that the controllers corrected ten times a second. That assumed that controllers are there, and that monotonic clocks run at one rate.

| Rule | Bug |
|---|---|
| **Without a controller, an agent leans towards its neighbours.** At each tick it adds up the leads beyond 50 us that its links' timestamps prove ([N1991](bugs/n1991-clocks-lean-away-together.md)), and moves by that, but by no more than 1,000 ppm. | [N1575](bugs/n1575-clocks-drift-without-controllers.md) |
| **Plant time follows a slew only gently.** Each process takes off what its monotonic clock gains on the raw one beyond 300 ppm. It gives that back at 300 ppm. | [N1592](bugs/n1592-slewed-clock.md) |

A lead is proven when a keep-alive arrives before it was sent. So clocks that agree within a link's delay never move, and a slow link moves nothing. A link on which either end finds the other's clock at fault does not count.
An agent that has a controller does not lean, so one that is cut off alone keeps the controllers' time.

## Options that fell on paper

| Option | Against |
|---|---|
| Follow the neighbour that is furthest ahead | An agent with a fast crystal that is cut off alone would never come back. |
| Learn each crystal's rate while a controller answers | It changes with the temperature, and an agent may have had only seconds to learn. |
| Use `CLOCK_MONOTONIC_RAW` alone | Plant time would then lose NTP's correction of the crystal, and a changeover that is set a shift ahead would come up to a second off. Timers and programs use the other clock too. |

## What is left

Agents that are all cut off drift together, against controllers that keep running. When those return, the agents are corrected as after any step.

## The rules in 0.7.0

The leader keeps plant time, by its monotonic clock. Followers and agents correct theirs at each answer to a heartbeat.
No wall clock is involved while it runs, and no single agent's clock changes the cluster's.

A jump of a monotonic clock looks like a pause. So a controller whose thread has not run for 100 ms holds its clock *in doubt*: it tells no time, and as the leader it rules and logs nothing.
It pings the others at once, and the first answer ends the doubt. If that shows the clock ahead, the controller takes the jump back. With no answer it goes on after 300 ms.
An agent asks a controller after a gap of 0.75 s. If none answers, and all neighbours' clocks are behind by just that gap, it takes the gap back.

After all controllers restart, only the agents know the time, and their chains run by it. The controllers then take the
median of the agents' clocks, once, or a later time that three and a quarter of them have reached. A heartbeat may have waited, so they want two that agree from each of three agents. After 900 ms they
make do with two agents. With one alone they wait until no further agent has called for 1.2 s, or 2.7 s at most, and then ignore it unless the plant has no other.
Each agent that the ledger has registered has one vote, however many sessions claim its nodes.

If the agents have restarted too, the controllers' wall clocks tell how long everything was down (`health/wall_clocks.h`). Each controller saves how far
its own is ahead of plant time, and they take the latest time that a second one bears out. So no instance is named twice, and no single wrong clock
counts. While a change is timed, they wait up to 10 s for every clock. One that is over a minute behind the others then holds, unless the disks have been past its time.
So two that are ahead alike make no change early. After a restore they go by the wall time in the backup, which is the median of the controllers' clocks. A controller that a restore takes from another cluster forgets that one's time and counts.
A vote or a saved lead by which it is earlier than the log does not count either.
They wait up to 10 s for two wall clocks that agree within a minute. If there are none, they give absent agents 3 s to call, and only then go on from the latest time that the disks show.
That is the log's, or the one that a controller saves with its counts, or one that two agents have reached. An agent with a `--data-dir` saves plant time every 5 s. Wall clocks that are behind that time do not count.

A time that was read over the network is behind by its journey. So each answer says how far behind it may be, and no agent is set back within
that margin, unless its lead over that controller has grown. A new leader closes its margin after 2.8 s, at the agents' median.
