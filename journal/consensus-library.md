# Consensus: libraft for the rules, our own timers and sending

## The choice

Hollowmere should be one binary with its own state machine, and a failure should replay from a seed. That rules out a
store on the side (etcd, ZooKeeper), and any library that owns its threads, sockets or clock. Among the Raft libraries
that Debian packages, cowsql's libraft 0.22 is the one with a step function that does no I/O. Its bundled libuv backend
would have given us a store and a transport, but not one that runs in a simulation or over TLS.

## What reading its source changed

The plan was a thin driver: pass on libraft's messages, tick its timer, filter a few known faults. Reading 0.22.1 before
writing that driver turned up behaviour that would have cost the targets. None of these was measured; each follows from
the code.

| In libraft | What it would have cost |
|---|---|
| A commit is announced with the next entry or heartbeat. | Up to a heartbeat for each request to a follower. |
| At each timeout, a follower that has not answered since the last one drops to probing, and is sent new entries only with heartbeats. | A slow sync turns into 20 ms stalls and repeated entries. |
| Its window counts entries, and a snapshot is one message. | 20 MB entries or 100 MB snapshots in front of heartbeats. |
| A follower refuses votes until its own timer fires, at a random 1 to 2 timeouts. | Failover waits for the slowest timer of a majority. |
| A leader never lowers a follower's position. | A member that lost its disk is stuck until the leader changes. |
| A candidate that lost raises the term at each timeout, with no new pre-vote. | It deposes a healthy leader on its return. |
| The answer to a pre-vote hides the voter's term. | The best log, if it has the lowest term, never wins a cold start. |

There were three ways on. Patching a copy would make us the keepers of a fork. Writing Raft ourselves would be about as
short as the wrapper, but the vote, matching and commit rules are where Raft implementations go wrong, and libraft's
have years of use behind them. Or we could keep libraft for exactly those rules and take over all that is only about
speed and liveness. We did that.

libraft's clock stands still, and jumps when we want a timeout. It sees terms and indexes but no payload. The leader's
own append messages are ignored: `Feed` decides what to send, and only the followers' confirmations go back in. A
mistake in `Feed` can stall a follower but cannot corrupt it, since libraft still checks every append. A received
snapshot is saved first, and libraft is then started afresh on it, so its installation path is never used.

The price is a tight bond to one version. `consensus.cpp` touches five fields of the public struct, and asserts 0.22.1.

## Timers

Followers do not draw random timeouts. They give up in the order of their numbers, 20 ms apart, and grant a vote after
two thirds of the timeout. The first in line nearly always wins unopposed, so the timeout can be long for the same
failover: at 180 ms, all of 400 simulated silent deaths were over within 250 ms. Random timeouts of 1 to 2 times the
base would need a base near 100 ms for that, and would take a much shorter stall of the leader for its death.

Timers run on a clock that counts any stall of the member as 40 ms. Without it, a follower that wakes first after the
whole machine was frozen would start an election before the leader had a chance to speak.

## A mistake

At first a follower named its leader whenever it heard it. Cut off in the other direction, it then kept its agents,
whose reports went nowhere. The whole-cluster simulation showed it as part of a mass revocation. The leader's messages
now say whether it hears the receiver.

## The rules in 0.7.0

| What | Value |
|---|---|
| Each member sends something to each other | every 20 ms |
| A follower gives up a silent leader | after 180 ms, and 20 ms more for each follower ahead of it in line |
| The same for a second after an agent reports a silence | after three times the leader's longest recent silence, 60 to 180 ms |
| What a member adds to the first wait, and a leader to its wait for a majority, if the other's host ails too | twice its own longest recent stall, up to 600 ms |
| A follower gives up a leader that has restarted or stepped down | at once |
| A leader steps down | after 360 ms without a majority, or 5 s in one write. A follower that is so long in one does not count |
| A member leaves the lead to a majority that is well | once stalls take 40% of its last second, or a sync takes 1 s |
| A member's own stall counts against its peers | as 40 ms at most |
| An election that fails is repeated | after 70 to 200 ms plus the last sync's time, doubling up to 16 times that |
| A snapshot is taken | after 48 MiB of log or 100,000 entries, and after 1 MiB once changes have slowed down. So a restart seldom replays much |
| Largest chunk of an entry or a snapshot | 256 KiB |
| Sent to one follower and not yet confirmed | 4 MiB, or one larger entry |
| Entries kept in memory behind a snapshot | 20,000 or 32 MiB; 256 MiB more while a follower catches up |

Heartbeats never wait for a disk. A candidate first asks whether it would win (a pre-vote), so a member that was cut off deposes
nobody when it returns. A snapshot is encoded straight into its file, and is read back only while a follower needs it.
A leader that finds it damaged then steps down, so that another member can send its own.
