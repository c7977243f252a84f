# Protection and timed changes, when features meet

[one-change](one-change.md) supersedes its life cycle of timed changes.

## The problem

An outside check found five broken promises, each between two features, and a review found one log entry that aborted every controller.

| Found | Cause | Now |
|---|---|---|
| A protected chain was revoked while its program loaded | A grant or fallback that had not started did not count, so the chain got an ordinary repair, which may not use the reserve. | Room that is held counts. The chain is *carried*, and its fallback is promoted. It *delivers* only once both are ready. |
| Its status promised what the old spec, still running, did not have | Exposure was that of the new grants alone. | It is the union of both specs'. |
| A loading fallback stopped the notice for a ready one upstream: 2.8 s without results | The keeping node was never told a fallback's phase. | It is told, and only a ready fallback ends the notice. |
| A timed switch on a fallback lost 260 ms | The old fallback's claim on the reserve outranked its own successor. | Claims of one chain's different specs count once. |
| A cancel stopped the chain | Its source was cut off, and switched as it had been told. | The cancel is refused while a source is out of touch. |
| `readmit` did nothing beside a timed change, and a cancel retired the chain | Waiting for the timed spec overwrote the revoked one. | The timed change remembers it. |
| A timed change was late by a full outage | Plant time stands still then. | The leader times it anew, only within 10 s of a start at which no agent knew the time. A wall clock that jumps later still moves nothing. |
| A chain of several stages stayed out beside room | Their search is not complete, and retries woke only when room was freed. | Any new revision wakes them too. They still rest 20 times as long as they work. |

My first mend of the reserve counted all fallbacks of a chain once. Two of one spec can carry different instances in one slot, and the
simulation then saw a bystander lose two cycles.

## The checks that a log entry can reach

| Check | Judgement |
|---|---|
| Booking a revoked chain's upcoming grants again | A program can have lost processes since. It is now a grant that is not sound. `tests/server/fixtures` has a directory that 0.2.0 died on. |
| A queued chain still has its need | It follows from health as well as from the status, so the entry is dropped instead. |
| A victim has a lower priority | It repeated the test three lines above it, and is gone. |
| A settled status is consistent; sums in `Occupancy`, `Reserve` and `Contention` | These guard the ledger's own arithmetic, and stay. `tests/repair/any_log_test.cpp` applies stale and senseless orders of real commands to them. |
| Compressing a page; a stored ledger that is overbooked | No command decides them. |

That test applied 2,000 orders of 1,000 steps each with no abort, no overbooking and no difference after a reload. I wrote it after the mend.

Two more came from the simulation of all features. A repair waited 1.9 s for a program that another chain had stated that start-up for, and now
waits no longer than its own. And a former standby was copied as protection for `edge`, which the ledger lets go at once, so the chain got the
same pair again at every commit.

## One of each in the ledger

| Step | Removed |
|---|---|
| The history is written by a `Chronicle`, which only watches. | Four members of `Ledger`. |
| Commands that touch no chain `amend` the tables by themselves. | Five of `Ledger`'s handlers, and its knowledge of tokens but for the check of the author. |
| `undergo` and `settle` are all that sets a chain's state. | Eight assignments in four files. |

These moved code and saved no lines. Two more steps were weighed and left:

- **Standby as a level of protection.** In the ledger both are twins already. What differs is one kind of need and one flag, and old logs
  must replay with both, so folding them would add a branch and remove none. That was wrong: see [one-kind-of-twin](one-kind-of-twin.md).
- **The search for contested room.** It could leave the replicated rules if a put carried the count of waiting chains that its controller had
  seen. But old logs need it in the ledger for as long as 0.2.0's data opens, so there would be two.

## What is left

A source that is cut off less than a lease (0.9 s) before a cancel is not yet known to be, and switches all the same. Only an answer from the source
could close that, and the cancel would have to wait for it.

## Whoever resumes first

Under ASan on a busy machine, a timed change was once not timed anew after a full stop. Only a controller that had itself found no agent with the time knew that
plant time had stood still. By reading, the leader misses that if a follower counts first and hands it the time. Controllers now tell each other when they resumed.
The race was not reproduced on demand.
