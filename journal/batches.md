# Batches

Lanes were 98% booked, so packing had nothing more to give. But every frame paid for a whole job, where a small model runs eight frames in the
time of three. This page is about booking the batch itself. Shares are of the fluid limit, at the 30th refusal. The machine was shared with other
builds throughout, so its times are upper bounds.

## What is booked

A batch has no identity. Frames with the same node, program, first slot and lengths are counted, and the lanes follow from the count
(`model/seats`). So the result does not depend on the order of the bookings, and the race for a last seat is an ordinary race for slots.

- The lanes of k frames never fall with k, in any slot. That is why freeing a seat can never overbook, not even the reserve.
- A fallback's frames sit on top of the grants'. They are listed as ordinary draws, so `Reserve` knows nothing of seats. At first each part had one
  draw for all its frames, and every further fallback replaced it. Removing a draw makes the reserve look for its new maximum, which was 35% of a
  protected run. With one draw for each frame, a further one removes nothing.
- **A bug, found by random ledgers:** a granted frame pushes the fallbacks' frames further back. The ledger saw that, but the planner looked only
  at the slots that the frame itself adds, and so proposed seats that the ledger turned away.
- **Another, found by the simulation's own sums:** a chain with a frame rate had two grants in one phase, the second a whole instance later. Their
  seats then fall on the same slots, and were taken for the same frames. `verify` shared that code, and agreed. A seat now knows its instance.
- With leap slots, a plain run is stretched over them. A batch is not, or two chains in one batch would disagree about its length.

## Where the choice is made

| Option | Why or why not |
|---|---|
| A layer above the search that picks a seat, pins the stage to it and plans | Needs its own idea of distance and ladders, and a whole search for each seat that fails. Not built. |
| Offers inside the router: join, open with 2 to n seats, or run alone, each scored with its time | Chosen. Graphs, standbys and fallbacks got seats without a line of their own. |

The room behind an open batch counts as booked in a first pass, for plain jobs too, and as free in a second.

## From 88% to 96%

On three seeds of the steelworks with 12 programs, wide links and one fixed phase in five. One frame to a job holds 43%.

| Step | Share |
|---|---|
| Offers priced by the district's price of a slot | 88.3 to 88.8% |
| Gaps valued by the batches that could fill them | 87.6 to 89.2% |
| A price for a batch's size that does not fall with the load: 0.3, 1, 3, 10 | 94.1 to 95.1; 95.1 to 95.9; 95.8 to 96.3; 95.4 to 96.3% |
| No allowance for the guard that a batch's single chance loses | 0.5 more |

**My first guess was wrong.** The ledger had 9.4% of its lanes in small batches and single jobs, and I blamed the gaps: small batches fill any
hole, so the planner learnt that holes are harmless. A better value for gaps changed nothing. Sorting the losses by when and by whom each batch was
opened showed the cause. Nearly half came in the first fifth of the run, from tight chains. On an idle plant a slot costs next to nothing, so they took
a small batch to save a rung of their ladder, and loose chains then filled it. A price says what room is worth now, and a batch's size is for good.

That price harms where links run out first: with narrow links 1,857 chains fitted, against 1,939 with no lists. It is now scaled by the square of
the lanes' share of the two pressures. On links of the usual speed, weights of 1, 4 and 16 for the links held 51.0, 54.3 and 54.5%, and no such price 55.4%.

The value of gaps (`planner/batch_lengths`) stayed. After the other steps it is worth 0.6, 0.4 and -0.3 on the three seeds, 1.4 with 400
programs and 0.3 on a mixed fleet, for about 20 µs a plan. That is thin, and it is the first thing to remove if the planner must shrink.

## Rare programs

| Step | 400 programs | 100 programs on a daisy chain |
|---|---|---|
| As above, and a seat in a small batch pays for that batch's size too | 84.9% | 89.8% |
| It does not: the waste is there already | 87.4% | 90.1% |
| Opening pays 0.1 of that price for its fixed time, so that frames travel to sit together | 90.9% | 93.5% |
| 0.6, but only while fewer than 64 further frames are likely | 91.7% | 94.5% |

Without that last condition, chains of popular programs crossed an idle plant for nothing, and mixed periods lost 1.4.

On a small plant that gets its programs one after another, each first frame expected too few others and opened a batch of two. Counting a program's
first frame as 1, 3, 6 or 12 filled six one-lane nodes to 67, 74, 77 and 77%, which is all that fits there, and changed the large plants by under 0.5.

These made no difference beyond 0.5: charging a seat its part of the full batch instead of the time that it adds (dropped), the first frame's share
of a job (0.1 to 0.6), the discount for a fuller batch (0.1 to 0.5), and how many further frames are expected (a factor of two either way).

Where periods differ, a frame can find a seat in only some of its instances, and starts new batches in the others. Priced by the slots alone that
looked cheap. At 0, 1 and 5 times the price of waste, cameras at 30 and 60 Hz held 87.4, 90.8 and 91.1%, and three periods 91.6, 94.3 and 94.6%.

## Repairs

A round drafts the chains of each zone on a thread of its own, and one thread then plans again what collides. When 40 nodes failed under 8,000
chains, that was most of them: every zone filled the same open batches, and opened new ones in the same gaps.

| Drafted apart | Planned again, of 882 |
|---|---|
| By zone | 641 |
| By zone, with new batches on 4, 8 or 16 shares of the nodes | 501, 529, 584 |
| By program | 462 |
| By program, with 6 or 12 shares | 159, 228 |

## Merging

Joining the fullest batch first already keeps popular programs dense: at 90% of the limit, no put of 75,660 was refused. With 100 programs on a
ring, 8.6% were, because single jobs pile up in the holes and never meet again. So a round takes each batch that is at most three quarters full,
and each single job, and plans its chains again with that batch closed. The moves stand only if together they free 15% of what the frames took.
Every round frees lanes, so merging ends.

| | Refused, 12 programs | Refused, 100 programs | Moves in 100,000 changes |
|---|---|---|---|
| No merging | 0 | 8.6% | 0 |
| Any batch that is not full, for a gain of 10% | 0 | 0 | 21,000 and 34,000 |
| Up to three quarters full, for 15% | 0 | 0 | 15,000 and 28,000 |

The moves are planned by the usual planner. A mode that could only join would have merged more at light load, but against the planner's own
sense of distance, and the next request would have undone it.

## Live

8,000 batched chains on the steelworks with wide links, at 82% of its lanes, through the storm's four failures. There were 24 agent processes, and a
quarter of the chains carried frames. Three controllers that raced through the load booked 82.4% of the lanes, where one planner books 81.4%.
No chain was revoked, and healthy chains lost no cycle but to jitter, the moved ones included.

| Outage, p50 / p99 in ms | Load average | One node | 8 nodes and the leader | A switch | 40 nodes |
|---|---|---|---|---|---|
| 3,000 chains with no lists | 63 | 70 / 70 | 90 / 100 | 110 / 140 | 100 / 130 |
| 8,000 batched, drafted by zone | 75 | 80 / 90 | 140 / 160 | 170 / 210 | 250 / 300 |
| 8,000 batched, drafted by program | 95 | 90 / 90 | 180 / 210 | 250 / 310 | 500 / 680 |
| The same again | 35 | 80 / 100 | 130 / 150 | 160 / 210 | 220 / 250 |

The aim was two cycles more than without batches, and only the single node comes near it. A failure displaces three times the chains, and each
takes about 150 µs to plan again. These runs shared 32 cores with builds, so they cannot compare the two ways to draft.
Of the 280 ms of processor time for 882 chains, 120 are searches, 47 are the slots that a new grant shares with its old one, and 37 are the ledger.
On a full plant, refusing all 835 chains of 40 nodes took 0.55 s of processor time.

`bench/batched_outages.py` repeats this with the repository's own workloads. These are three runs on an idle 32-core machine, and none revoked a chain.

| Outage p99, ms | One node | 8 nodes and the leader | A switch | 40 nodes |
|---|---|---|---|---|
| 3,000 plain chains | 70; 80; 70 | 110; 110; 110 | 130; 120; 120 | 140; 140; 130 |
| 8,000 batched | 90; 90; 80 | 130; 140; 140 | 190; 190; 210 | 250; 280; 260 |
| Chains displaced, plain and batched | 11 to 15, 14 to 26 | 61 to 63, 167 to 194 | 212 to 219, 562 to 601 | 299 to 309, 815 to 834 |

So the busy machine was not the cause. The script's seed is fixed, because the twelve programs that it draws decide how many chains fit: seeds 2 and 3
fill the plant before 8,000, as does `generate --programs 12`, and a failure then revokes hundreds.

## Cameras that are triggered together

**Problem.** On one lane behind one link, with `release_us` 0 for all cameras, a list of 16 times admitted 36 where a list of 6 admitted 68. The first frame opened a batch that
started as soon as it had come. The next frames were behind it on the link, and opened batches of their own.

A new batch in a fixed phase now starts when the frames for its other seats can have crossed the slowest shared link. If that takes longer than the batch itself, it does not
also wait for a tidy place. The times are made up. The batcher is a simulated one that starts a batch with whatever has come, and proves nothing.

| Cameras, with a list of 16 | Batcher, free phases | Planner | Batcher, triggered | 0.4.0 | Now |
|---|---|---|---|---|---|
| Light: 100 Hz, 600 µs and 45 for each further frame | 112 | 103 | 112 | 36 | 103 |
| Medium: 50 Hz, 1,300 and 420 | 42 | 41 | 41 | 24 | 41 |
| Heavy: 40 Hz, 2,200 and 1,000 | 23 | 22 | 22 | 14 | 22 |
| Two light for each heavy | 42 | **30** | 27 | 30 | 30 |

**The mix with free phases stays at 71%, and no timetable can do better.** A grant repeats in every period, and periods of 10 and 25 ms meet every 5 ms. So a heavy and a light batch
must fit in 5 ms together. An eleventh heavy camera needs a batch of three, or 4.2 ms. That leaves time for 5 light frames twice in 10 ms, and 22 would be needed.

With times that are 20% longer, the mix held 24 with a list of 8 and 15 with one of 16, and the later start did not change that. One batch of 16 light frames leaves no gap for
a heavy batch of two, where two batches of 8 do. A single put cannot know that. So a changeover repeats its search with shorter lists, and now holds 24. Trying only one order for
each length was not enough. One by one, a longer list can still admit fewer of that mix: 20 with a list of 16, and 33 with one of 12.

## The rules in 0.7.0

For a stage with a list, each node makes the router three kinds of offer: a seat in an **open** batch, which has free seats; a new batch of any size; or a job by
itself. Each is scored with the time that it takes of the deadline.

| Step | Does | In `src/controllers/planner` |
|---|---|---|
| Join | Costs the slots that the frame adds, and fixes the job's start. The fullest batch comes first. | `seat_finder`, `open_batches` |
| Open | Costs the frame's part of the filled batch. A size that wastes lanes is dear even on an idle plant, unless links will run out first. | `seat_finder` |
| Start | In a fixed phase, a new batch starts late enough for the frames of its other seats to cross the same links. | `placer` |
| Gaps | A gap is worth the batches that are likely to fill it. The room that open batches need to fill up is taken only by a second pass. | `batch_lengths`, `grant_search` |

`healing/merging` plans the chains of a thin batch again, and moves them if that frees lanes. `healing/groomer` runs it on the leader.

The leader empties a thin batch if its frames all fit in other batches and that frees lanes. Nothing is merged within ten seconds after a chain was
displaced. `schedule` merges after every 200 freed seats, and at its end.
