# One request's way

One client's median was 56% of etcd's put, against a target of 50%. `speed.md` had blamed the dozen hand-overs between threads.

## The trace

A scratch build wrote the time at twenty points into a file that all processes shared. Medians in µs, for a request that comes
to a follower, with the threads polling. The two builds took turns on a shared machine, so only their difference counts.

| Step | Before | After |
|---|---|---|
| The client sends, the API reads and parses, the controller has it | 56 | 47 |
| Planning | 68 | 33 |
| To the leader, its recheck, its replica | 44 | 45 |
| To the follower's log writer | 27 | 28 |
| **Write and sync** | **371** | **273** |
| From the sync to the controller | 30 | 11 |
| Applying and rendering | 60 | 46 |
| The client wakes | 93 | 91 |
| All | 749 | 574 |

Planning was not touched; its median jumps because a third of the requests are retirements.

**Wrong guess: the hand-overs.** Between polling threads one costs 1 to 6 µs, and a hop over loopback 15. The syncs already
ran side by side, into zeros laid ahead. Half of the wait was the sync, which took far longer than the 0.2 ms that it takes alone.
Three members share this disk, and the second and third flush wait for the first. And the writer sleeps twice, for the data and
for the flush, and each time its core halts.

## The sync

Three threads wrote 352 bytes each, 14 µs apart, to files of their own, in turns of 40 rounds for each method. The time is until
the second had finished, as p50 / p99 in µs. In the last run a polling thread sat on the core that takes the disk's interrupts.

| Method | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Write, `fdatasync` | 375 / 663 | 375 / 2,200 | 309 / 567 |
| The same, and the mark | 375 / 669 | 362 / 1,252 | |
| The same, but only two members write | 344 / 752 | 358 / 934 | |
| Direct write, `fdatasync` | 356 / 665 | 338 / 2,525 | |
| Direct write with `O_DSYNC` | 342 / 653 | 342 / 1,058 | |
| Polled direct write, `fdatasync` | 335 / 614 | 310 / 2,979 | 263 / 469 |
| One asynchronous `O_DSYNC` request, waiting asleep | 340 / 3,960 | 346 / 4,366 | 280 / 529 |
| **The same, polled** | **280 / 556** | **237 / 771** | **217 / 469** |

So direct I/O alone is worth little, as `store.md` had found; what pays is that the thread never sleeps. The kernel issues the flush
from a worker on the interrupt's core, which is awake. That worker has no priority, and behind a thread that polled without yielding
the tail was 4 ms. All our polling now yields. A foreign process that fills that core still lengthens the tail, which is
one more reason to poll only on a machine with cores to spare. Otherwise, and for large records, the old way stays.

The replica's thread could submit the request itself and save two hand-overs. But `io_submit` may block, and then so would heartbeats.

One sync in six sleeps a third time. We take that for the file's inode, whose time changes every 4 ms, on an ext4 with no journal.

## The rest

- **A follower of three counts for itself.** The leader tells it when its own disk has an entry, with the message that followers
  already used for that, so old and new versions mix. It saves a round trip: 19 µs here, and a real one between machines. A
  follower in quarantine does not count, for the reasons that the leader would not count it. With five members each would have to
  tell all the others, so they do not.
- **Reports of starts.** 16 of the 44 slowest requests had another write in front of them. Reports waited 1 ms for a request to share an entry with, and after
  a slow one that was too short. They now wait 3 ms, but only behind a streak of requests. A lone request's report no longer waits at all.
- **Zeros** were laid every 370 records, which alone is a third of the slowest percent. A step of 1 MiB cured that, but
  the longest wait of a run rose from 2 ms to 5 to 10. Three writers took 1.1 to 1.6 ms for 128 KiB, 1.6 for 256 KiB and 3.4 to 7.4 for
  1 MiB, so the step now stops at 256 KiB.
- **A lone request** pays 60 to 170 µs for each thread that it wakes. It now wakes the replica and the log writer of its own
  controller at once, and the leader wakes both of its own together. After a pause of 10 ms the median fell from 2,127 to 1,888 µs,
  and in a later pair from 2,746 to 2,281. The disk itself takes 0.5 to 0.7 ms then.
- **Without polling** little changed: 1,366 and 1,448 µs before, 1,338 and 1,273 after.
- **The client's own wake-up** is a sixth of the wait. It could poll too, but etcd's client does not, so that would only flatter the ratio.

## Result

On an idle machine, in this order, as p50 / p99 in ms. These runs still had the 1 MiB step.

| etcd | After | Before | After | etcd | After | etcd | etcd | After |
|---|---|---|---|---|---|---|---|---|
| 1.61 / 2.75 | 0.48 / 0.97 | 0.66 / 1.30 | 0.43 / 0.82 | 1.27 / 2.41 | 0.46 / 0.90 | 1.33 / 2.23 | 1.34 / 2.50 | 0.50 / 0.93 |

That is about 35% of etcd's put. But etcd was slower in this hour than the 0.97 / 1.50 seen before, and the old build reached 41 to 52% in it.
The gain is the 30% between the builds. Beside twelve busy cores, where polling is barred, it was 0.9 to 1.4 ms against etcd's 1.3 to 1.5.

## The rules in 0.7.0

### Races and refusals

If another plan took the room first, the request has *lost a race* and is planned again. Controllers prefer different nodes
when they are busy, so few do. After three losses a request tries a random phase, where nobody else is looking. When a large
changeover loses, all controllers hold back the plans that touch its links and nodes until it is decided.

A request also waits while it competes for room with a displaced chain. A refusal is put off for up to 1.2 s if its cause is
about to pass: a part nearby is in doubt, or it would fit without the chain's own draining grant.
A refusal for lack of room waits until the plans that were held beside it are decided. If one of them was not booked, the request is planned again,
up to 16 times. A controller with more than 64 open requests skips that.

A refusal goes through the log too. It stands only if nothing has been freed since it was planned, or if it was planned after
the controller had caught up with the log. A read or a dry run waits for an empty proposal made after it arrived.

A controller numbers its proposals and addresses them to one term, and the leader appends only ascending numbers. So a
proposal is in the log at most once, and the log itself shows when one is lost for good. Only then is it made again.
