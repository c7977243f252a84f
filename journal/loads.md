# Loads and rollouts on all cores

## The problem

The hosted campus has 15,000 chains, of which about 370 cannot fit: a few cameras too many lie behind one cable. `replay` loaded it in 4.6 to 7.5 s, in calls of 200 chains.
We had never timed the way in which users load it. **As one changeover, by `apply` or the API, it took 21 s,** while one thread worked and the machine was idle.

Processor time for the whole campus, on one thread:

| Work | s |
|---|---|
| Planning and booking each chain once | 1.8, or 0.12 ms each |
| Of that, booking | 0.7 |
| Booking all with the ports' levels put off, and then moving those once | 0.18 and 0.14 |
| Applying the log, on the `controller` thread | 1.2 to 1.6, of which half is booking |
| The search for an order | 21 to 24 |

So the searches were never the limit. One refusal anywhere made the search try five orders of all chains, and they won nothing. The limit of this design is the `controller` thread, at about 1.5 s, and not the 0.9 s that we had counted.

## Rivals first

| Option | Verdict |
|---|---|
| Only one order for large sets | Loses the sets that need another, such as the mill, wherever they are part of a large file. |
| Search only among the left-overs and their rivals, with the others in place | Cheap, but it cannot tell when to give up: the others may be what is in the way. |
| **Search among them with the others away, and then put those back** | Chosen. What the rivals lose by themselves, no order of the whole will save. If the others fit around them, the search is over. If not, it goes on as before. |

That extends the old test of whether a chain fits alone. A rival is a holder of the resource that a refusal names. In a zone of the campus about 20 are left over, and 100 are rivals, of 750.
The bound is only as good as the search among the rivals. Where all lack room at ports, that search keeps to the five fixed orders, since a port has no slots to arrange.

By itself this takes the campus from 24 s to 4.8 s. It wins two or three of 370 chains, so its worth is in the proof that nothing more can be won.

**A slip.** It first came after the order that ignores suggested grants, and won ties. One put too many beside an export would then have moved every chain. It now follows the suggestions, and a test holds that.

## Zones on threads

| Option | Verdict |
|---|---|
| Draft each zone as a request of its own, and let the ledger merge them | No merge to wait for. But a chain of low priority could be admitted in the room that another zone's needs, and `plan` could not foretell `apply`. Not built. |
| **Draft each zone on a copy of the planner, and merge in the request's own** | Chosen. The merge runs beside the drafts, in a fixed order, so the result depends on no clock. |

On the campus 4% of the drafts no longer fit at the merge, and all of those find another place. If one does not, the zones compete: all is released, and the one search runs as before. So a chain is left over only if it would be without the other zones.
For that, a thread releases each zone's drafts before it takes the next. The threads have the niceness of the background planner that starts them, and are fewer where their copies would pass 512 MiB.

That cost one campus 12.5 s, so [a few such losses now stand](brief-searches.md#loads).

The request's own thread now works for 0.6 s, and all together for 5. Its draft stays booked there, since the ledger is about to book the same.

**A plant that names no zones gains nothing from the threads, and neither does one whose zones compete.** A quarter of the passive campus without hosts, with a sixth of its chains refused, took 43 s on a busy host, and 36 s before.

Chains held by `schedule --together`, with seed 4200:

| | Steelworks, overfull | `conveyors` | `halls` | A quarter campus, hosted | The same, passive only |
|---|---|---|---|---|---|
| Before | 4,535 | 1,036 | 1,456 | 3,637 | 2,917 |
| Now | 4,535 | 1,042 | 1,456 | 3,637 | 2,917 |

The three hosted ones are attached.

## How planners follow

Each of a controller's dozen planners books every grant, which is half of all the processor time of a load. **That has not changed,** and N2353 stays open. On 32 cores it is not what the load waits for.

| Tried or weighed | Result |
|---|---|
| Move the levels once when a planner is loaded | Kept: 0.33 s in place of 0.64. [An earlier try](hosted-plans.md#levels-for-a-planner-that-follows-no-gain) had settled every few hundred grants, which gains nothing. |
| Let the followers' repair planners put their levels off until a load ends | Would save about 4 of 50 core-seconds, and a new leader's first repair would wait 0.14 s. Not built. |
| Copy the changed ports from one planner to the others | Perhaps a third of the cost. But planners hold plans that the others do not have, so their ports differ. Not built. |
| Wake all planners every 25 ms, and not after 256 changes | The p99 to `admitted` was 11 to 17 ms in place of 3 to 11, in four runs each on a busy host. Dropped. |

Three things did change:

- **The leader's repair planners never rest.** Above 10,000 changes a second all but one were unloaded, and a load is now that quick. A repair would have waited for them.
- **One background planner stands ready.** A rollout makes three large calls, and each could wait 0.4 s while its controller loaded one.
- **A put avoids a thread whose search has taken 8 ms,** and a controller of 8 cores has two such threads. With no slow refusal in the way, the second thread gained nothing that we could measure.

## Measured

An idle virtual machine of 32 cores ran both sides in turn, with three controllers, TLS and 1,000 light agents. *Before* is 529acc0e and *now* is ea527eb5, which has other changes of the planner too.
Semicolons separate the seeds 5201 to 5203. **No chain was attached,** since light agents have no programs. Offline, attached chains take a quarter longer to plan.

```sh
hollowmere generate /tmp/campus --topology campus --edge-nodes 1000 --hosted --seed 5201
bench/scale/agents.py /tmp/run --workload /tmp/campus --planners 6 --processes 4 up load cost:4:200 model grow:edge alter
```

| | Aim | Before | Now |
|---|---|---|---|
| One call to the API, until all run, s | 3 | 22.7; 21.3; 21.2 | **3.3; 3.2; 3.3** |
| Chains held | | 14,620; 14,587; 14,604 | 14,620; 14,590; 14,604 |
| `replay`, from its first call, s | 3 | 7.5; 4.6; 4.8 | **3.0; 3.2; 3.1** |
| Chains held | | 14,646; 14,603; 14,624 | 14,644; 14,604; 14,626 |
| `apply`, the whole command, s | 3 | Not run; it makes the same call | **5.5; 4.8; 5.8** |
| `apply` of a new model for 5,000, s | 3 | 4.6; 3.9; 3.5 | **4.4; 4.0; 4.4** |
| p99 to `admitted` at 200 changes a second, ms | 10 | 15.7; 10.0; 12.1 | **11.8; 15.4; 13.2** |

The rollout's 31 s had gone before this work. The background planner did not yet stand ready in these runs.

With whole agent cores on a campus of 400 servers and one controller, five to seven servers failed. The last chain ran again after 440 ms at rest, 422 ms amid a rollout and 412 ms amid a change of the plant. That is one run each, on 8 cores.

## What stands in the way

These are from single runs with one controller on 8 cores.

- **Drafting and deciding follow each other.** By the threads' times, the draft takes about 0.9 s and the decisions 1.5. Deciding a zone early would give up the order of priorities.
- **Half of the `controller` thread goes to the ports' levels,** which it keeps only to check the log. The decider beside it checks the same. Without them it would be the decider's 1.2 s that count.
- **`apply` adds 1.3 s of its own, and up to 0.7 s for advice on its refusals.** It parses and copies 16 MB of statuses twice. It used to make a call for each chain three times, and now reads a list where the file names most of the ledger. A short form of a status would end the rest.
- **A rollout is seven steps in a row:** read, put, look, look, put the refused again, look and ask for advice. The put itself takes 1.3 s.
- **The p99 is not traced.** With one controller it was 3 to 11 ms. The median is 3.5 ms with three.
