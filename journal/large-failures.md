# Repairs that grow with the cores

These rounds have since given way to [one pass for a crowd](crowds.md).

## The problem

Two halls of the site took 2.2 to 3.8 s to settle, and a server room up to 3.1 s. That breaks promise 6. One round was in flight at a time, and one thread did most of it.

`bench/failover/large_failures.py` runs such cases on a real cluster. This work was steered by `bench/repair_timeline.cpp`, which runs the leader's repairs alone. The machine had a load of 45 to 60 on 32 cores, so that
program's clock moves by each thread's processor time. Those times are perhaps 1.5 times a quiet machine's. It has no agents, no feed and no changeover, so a real cluster is slower in other ways.

| Case | Fails | Chains out |
|---|---|---|
| `works` | 40 nodes of the steelworks | 359 |
| `batches` | The same, among 8,000 batched chains | 884 |
| `room` | One of two server rooms, with its switches | 503 |
| `halls-67` | 1,200 neighbouring nodes of the site, at 67% | 8,981 |
| `halls-90` | 1,000 of them, at 90% | 10,389 |
| Rings | 1,200 nodes of a site made of rings, at 90%; not in the repository | 12,254 |

`halls-90` is harsher than the failure that was reported. An eighth of its chains have 20 or 25 ms, and can only just reach another mill. A search in vain for one of those takes 5 ms, where one for lack of lanes takes 0.03 ms.

## The floor

| Step | For 12,000 chains | Can overlap with |
|---|---|---|
| Detection | 47 ms | Nothing |
| The ledger takes each of the three verdicts | 0.17 to 0.2 s each, on the decider and then on the controller's thread | Planning one round |
| Planning | 1.5 s of one core on the rings, 2.5 s for `halls-67`, 8 s for `halls-90` | Commits |
| Each planner books what the others have planned | 0.25 s on every planner's thread | Commits |
| Commits of the repairs and of their starts | About 0.4 s on the controller's thread | Planning |
| A revocation | Not before 0.9 s | |

So with any number of planners the controller's thread needs about 0.9 s, and eight planners bring all but `halls-90` down to that. For 40 nodes the floor is 47 ms, 6 ms of planning on eight threads, and 16 ms for two commits and the start.

## What each change gave

| Change | Gain by itself |
|---|---|
| Eight groups of zones, each on its own share of the nodes | In `halls-67`, the drafts that the merge planned again fell from 4,172 to 750, and its serial searches from 1.27 to 0.29 s. |
| The next round is planned on top of the one that is being committed | A round took the sum of planning and committing, and now takes the longer. It costs each planner 9 µs a chain. Not timed apart. |
| The last drafter merges | It saves booking the earlier round once more, and a wait for the controller's thread, which is busy for 20 ms at a time. Not timed apart. |
| Drafts that fit are kept first | On the rings, 2,599 merge searches became 1,479. With one zone drafted by its switches too, `works` went from 161 to 107 ms. |
| Many colliding drafts go to the next round | It moves about 1 s of `halls-90` from one thread to all. On the rings it is a draw. |
| A quarter of the effort | The searches of `halls-90` took 5.4 s instead of 8.1 s, and 1,191 were revoked instead of 1,203. With an eighth it was 4.0 s and 1,275, and seven times as many of priority 6. |
| One plain search after a group's first hasty "no" | `halls-67` revokes none instead of 10. |
| Revocations stand in a huge failure | Not measured. On a full plant nearly every retire counts as opened room, and a changeover has dozens a second. So each round's revocations would be refused until 1.6 s, and hold up the chains behind them. |
| Large graphs count by their weight | Six rooms took up to 1.9 s, and in other settings up to 3.4 s. Now 18 runs took 1.6 s at most. A "no" for eight cameras can take 0.1 s, and 16 of those were explained one after another before their revocations. |
| A graph's branches reuse the surveys of nodes on which they borrow nothing | With a quicker `find_gaps`, the graphs of `room` took 0.53 s instead of 1.0 s. |
| One set of distance tables for all planners | No case here shows it. An earlier profile of 1,000 scattered nodes had 34% of its planning there. |

## The result

The time of the last chain to run or be revoked. "Before" is one run, timed by the wall clock on four planners, and "now" by processor time on eight, so the columns show only the size of the gain.

| Case | Before, ms | Now, ms | Revoked before | Now | Unhurried, before |
|---|---|---|---|---|---|
| `works`, p99 | 168 | 114; 129; 111 | 0 | 0 | 0 |
| `batches` | 191 | 148; 158; 158 | 0 | 0 | 0 |
| `room` | 1,181 | 958; 928; 925 | 108 | 105 | 108 |
| `halls-67` | 3,244 | 1,348; 1,390; 1,243 | 1 | 0 | 0 |
| Rings | 3,378 | 1,791; 1,826; 1,982 | 2,007 | 1,956 to 1,959 | 2,021 |
| `halls-90` | 8,868 | 2,680; 2,974; 2,760 | 1,312 | 1,271 to 1,323 | 1,459 |

Six rooms of other seeds revoked 661 in all, against 674 of the earlier unhurried solve. Single rooms differ by up to 4% upwards and 13% downwards, as they do for any small change of the order.

## What failed, and wrong guesses

| Option | Result |
|---|---|
| Remember a "no" from `suspect` or `down`, and revoke in bulk | Not built. At `failed` the old grants of all waiting chains are freed, and those fill the very uplinks that a hard "no" lacks. The "no" that would stay true is one for lack of lanes, which the count before the search settles in 0.03 ms. |
| One "no" stands for all chains of its cell that are larger and tighter | On a record of `halls-90` it saves 13% of the time, and is wrong for 22 of 168 chains. For a whole area it saves 42%, and is wrong for 143 of 565. |
| A group never leaves its share of the nodes | Once the share is full, each search walks the whole plant: 10 s of drafting on the rings instead of 1.3 s. |
| Shares of whole districts | A tenth of the collisions on the rings, but chains travel further, and 4 to 16% more are revoked. |
| Shares among 60 servers | Long jobs are spread over all nodes and shut shorter periods out: twice as many revoked of priority 5. So small plants draft side by side without shares. |
| Groups by phase, for one zone | Three quarters of the drafts collided, as with groups by switch. |
| Booking long runs with vector instructions | 6% of a room's planning, since memory is the limit. Taken out again. |

I took the collisions for two groups choosing the same gap. Most were a chain reaction: a draft that is planned again takes the best room that is left, which a later draft has too. That is also why [an earlier try](repairs.md#planning-in-parallel-with-one-result) at shares gained nothing for one area.

## What it costs

A huge failure keeps the order of priorities, but not that of deadlines within one. A chain can be revoked there beside room that a retire has freed during its round. `what-if` takes no such short cuts, so it no longer names just the same chains.
A controller with 24 cores now has eight planners for repairs instead of four, and each has a copy of the bookings.

## What is open

- **`halls-90` still takes 2.7 to 3 s** on that clock, with no fault of the leader (N870). Its searches need 0.7 s on each of eight threads, and the rounds wait for their slowest group. It needs a quicker "no" for chains that can only just reach a node.
- Its total is below the unhurried solve's, but it revokes more of the priorities 2 to 5: about 410 against 292.
- The three verdicts take a third of the rings' time, since each publishes every displaced chain again.
- A room's chains of the lowest priorities, which are large graphs, run after 0.6 to 1.1 s. So the aim of 300 ms and a period holds at the median, and not at p99.
- A campus has one planner for repairs, since each takes hundreds of MiB. It placed the 1,189 chains of a building's servers in 0.56 s.
