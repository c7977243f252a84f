# What the mixed simulation found in graphs

These campaigns left attached chains out. Seeds shift with every change of the product, so they hold only for the commit that is named.

```sh
build/bin/simulation --with graphs protection --without attached --seed 301 --runs 1100                        # A
build/bin/simulation --with graphs protection link_silent --without attached full_plant --seed 5001 --runs 1500 # B
```

At dcb0b65, A broke a rule in 22 seeds. With the first mend and the first two corrections below, it did in 7. At 9c4d65e, B did in 4.
At 4535d24, with everything below, `--with graphs --without attached --runs 1500` did in 2: seed 1283 stays on a failed path, and 1376 loses two cycles on a healthy one. Both are open.

## Mended in the product

**A fallback that could not start whole.** A graph's fallback around a switch may leave its twin at two cameras. It also covered each camera's cable.
Notices go only upstream, so when one cable failed the other camera never switched. The fallback's join then got too little, and the sink lost every cycle
until the repair, while the status said that the chain was protected.

| Option | Verdict |
|---|---|
| Pass a notice along the whole twin, downstream too | Not tried. It needs no more reserve, but notices are one for each link, and their routes would all change. |
| Let the other branches always flow | No. That takes the reserve with no failure. |
| Count a fallback for a part only if every branch that it needs hears of that part | Chosen. `exposure_of` decides it, so the status and the planner agree. The cable gets a fallback of its own. |

The cost: `RandomGraphs` admits 222 of 240 graphs, and admitted 224. The ledger's `trigger_of` still goes by `covers` alone, so it may take the wide fallback
for the one that carries. By reading, that matters only when several failures compete for the reserve.

**A line and a graph of one chain did not share a slot.** The ledger books it once. The agents kept a line's account under no message, and a graph's under
each message. While both released around a change, one copy found the lane taken: one cycle as `no_grant`. A line beside a graph now counts by message.

## The oracle's mistakes

| Message | Seeds of A | Cause |
|---|---|---|
| has counted only | 9 | A retire that does not drain gives up instances by the latest of the sinks' deadlines, and the check took each sink's own. It now also allows no loss if the grant drains. |
| lost cycles on a healthy path | 6 | A sink in `without` that was cut off when its graph was retired counts those cycles as lost once it is back. They were due and were missed, so that is right. The check dated them by the reconnection. |
| more cycles than its `gap_us` | 1 | Two failures in quick succession shared one allowance. Each lost one cycle, as promised. |

A wrong guess: that such a sink never gets its duty again, since no grant passes it. The ledger's index by link does list it.

## The second round

Seeds are on 5 controllers if they are odd, and else on 3.

At a28321f, `--with graphs --without attached` broke a rule in 11 of about 4,000 seeds, and only 6 of those were about graphs. Fewer than half of a run's chains were graphs, and
no edit changed a shape. So a campaign that asks for graphs now makes nine chains in ten one, and reshapes them. **One new check found more than all the old ones:** at rest, a graph
that lacks an end must get it back if a fresh plan fits. Until then a sink could be left out for good, and every check passed, since the status said so.

### A join that lacks an input, but no end

`without` names nodes, and a grant may lack an input only if it names one. A camera that feeds a stage and also the join behind it was still heard when the stage died. So the pruned grant
failed its proof, and the graph stayed on the dead node. That was two of the five "on a failed path after two seconds"; the other three had drains or cordons in their mix, and were not traced further. If the join had shared that node, the graph was revoked, though it could have run.

| Option | Verdict |
|---|---|
| List the dead edge node, or the stage | The field is for sources and sinks, and programs read it so. |
| Drop the whole camera | It may feed a sink that nothing has touched. |
| **A remnant knows each spared input, and names the sources behind it** | Chosen. A source is listed if a sink lacks any of what it contributes. The search may give up an input as it gives up an end. |

Pruning had gone by messages too, and kept a dead way to a join if the same message reached somebody else.

### Whose turn a lost sink has

A torn graph came after all displaced chains, and also yielded to any that waited. On a full plant its PLC so waited until the last of them was revoked, whatever its priority.

| Option | Verdict |
|---|---|
| Repair it like a line, and prune only where a line is revoked | The neatest, with no new state. But for 0.9 s its fallbacks would be torn too, and a second failure would then revoke a protected graph. |
| Make its new grant provisional, like a line's | A higher priority could then take the whole grant, and the healthy sinks with it. |
| **Prune at once, and remember the failure that cost a sink** | Chosen. For two seconds it is planned with the displaced chains, yields only to higher priorities, and may take a lower one's new place. What is left of its own hops never waits. |

### Cordons

A pruned grant is a new grant, so a cordon on the healthy side forbade it. Allowing only that would have been worse than the fault: the dead branch used to come back by itself with its display, and
a pruned one could not. So a graph that is mended may use the cordoned parts that it is on, if it finds nothing else.

### One need hid another

A chain has one need at a time, and one that finds no place stays first for good. A missing standby, a drain that waits and a timed change without a place each kept a display away after it was back.
The same hid a line's timed change behind its missing protection. Now a graph tries to regrow before whatever else its present spec needs, and the timed change and the present spec take turns.

### The rest

| Found by | Fault | Mend |
|---|---|---|
| The new check | A regrowth that failed in its own phase reported that no phase could help. | It reports its last real try. |
| Lost cycles | A spec with fewer sinks borrowed the graph's grant with the spare branch, and the agent took the last hop for the sink. | A branch that leads to no sink proves nothing. |
| Never heard | A new spec borrowed a pruned grant, and took over without a sink that was back. | Only whole grants are lent. |
| The audit; real processes | Rebalancing, and a read of the cluster's status, took a grant's n-th job for stage n. The first moved a stage to a forbidden node. **The second aborted every controller that was asked.** | Both go by the job's stage. A search for the pattern found no third. |
| `gap_us` | A dead node starts the graph's fallback for the node and that for a link into it. They share a slot for one message, which the ledger books once. The agent counted it twice, and gave it to the useless one. | The arbiter counts by chain, message and instance. That replaces its rule for two specs. |
| The same | The fallback for the node also covers that link, and was started again with the link's lower rank. | The first reason stands. |
| `gap_us` | The agent did not know a line's source, so a line and a graph of one chain took a shared slot twice from the reserve. | It passes the source. |
| Real processes | A fallback over a dead part counted as torn, and so as protection, if any sink was left to it. | It must serve all that its twin does. |
| A wrong revocation | A program that had gone silenced its whole node for the grant, and so a join there that could spare it. | Only its own job is dead. |
| Reading | Upcoming grants that work were never replaced in their last second, so a sink that had just come back was lost again. | Regrown ones come beside them. |
| Reading | A cancel asked only whether the first camera could hear of it. | All must. |

### Several real cameras

With `--with graphs attached`, 12 of the first 470 seeds broke a rule: 8 by two phases, 2 by readmission, and 2 by the oracle's fault.

**Two phases.** Each camera takes up a second grant when it hears of it, so for one cycle a join got frames of two instants. The rule against a new phase had exempted every repair, also of a graph that still ran on its
fallback, and the ways back to former grants. Now only a graph that is out may change it, and a join runs on the instant that most of its inputs have. Carrying only frames of a grant's own phase looks simpler, but a dead
old grant with an earlier phase would then take every turn, and the new one would never start.

**Readmission** started each camera when its own branch was ready, for seconds if the join was loading, and no sink heard of those frames. It now has a handover, as a put has.

**A camera that hears late** of a new spec's instant starves the join meanwhile. No exchange of messages can make two cameras sure of each other.

| Option | Verdict |
|---|---|
| Tell the instant over the probes, along the grant's own links | It would lose cycles only on a broken path. But a source would have to change its table ahead of its feed. Not built. |
| Wait for each camera's word, and put the instant off otherwise | The same race, one message later. |
| **The notice of a timed change, one second** | Chosen. An agent leaves a controller that lags within 0.7 s. It makes such a change 0.9 s slower. |

**A sink that a grant is without** knew of frames only from its duty, and a spec on trial has none. Sending a tentative duty when the trial is cut short mended one seed and left three. Now the sink's agent gets the grant,
marked as one that does not reach it. And a repair during a take-back started before the instant of the return; it now waits for that.

The oracle was wrong three times. A repair may be taken back also if its chain had never run. A sink hears once in a period and by one name, so it cannot also hear of a camera that is out of phase. That is now allowed if the chain was not running or the camera is out of touch.
And a camera that is out of touch cannot be answered from the instant at which a spec without programs took over, where the check had that spec's first release.

### The gap of 23 cycles

The [run](one-forwarder.md#2000-stations-live) that had it judged each sink by its longest gap over seven failures, none of which was undone. Its records are gone, so it was played again: 1,621 stations on 16 agents, half
of them with frames; two edge nodes, a switch, four cameras and four sinks, one after another and for good. This time the counts and the ledger were read before each failure.

| Judged by | Sinks | With a gap |
|---|---|---|
| The ledger just before each failure: sinks of a graph that it hit, which did not need that part | 143 | None lost a cycle. |
| The first ledger and the longest gap: sinks beside a dead sink or a spared camera, which needed no failed part | 17 | Two, of 90 cycles. Each failure alone spared them, but by then their grants needed the camera that failed. |

So that way of judging makes such gaps by itself, and the old ones were exactly as long as the switch's. That is the likely cause, and not a proven one.

### Campaigns

With nine chains in ten a graph, a run took about a second of processor time on an overloaded machine. So these are far from the 200,000 runs that were the aim.

| At c841862 | Runs | Broke a rule |
|---|---|---|
| `--with graphs --without attached`, from seeds 60001 and 61001 | 1,300 | 0 |
| `--with graphs attached`, from seed 50001 | 1,000 | 2: seeds 50114 and 50489 |

In both, a camera that no controller reached went on with a spec that had been replaced, and some sinks did not hear of its frames.

Two campaigns a few commits earlier were stopped after at least 660 runs each, and broke a rule in 8. Two were the join that sends no news. One looks like a repair that was taken back while the next spec was in line, which the check
does not allow for. Two were lines beside a step of a controller's clock. Not traced: a jump of plant time, a sink that counted too few after its agent was killed, and a graph that stayed without a sink beside room.

## What is open

- **A spared stage that fails frame after frame** costs a protected graph that input until it has moved. No cycle is lost. Two things stand in the fallback's way: a sink takes the first result, and a join that stays on
  its node is called once for an instance, with the twin's inputs. A cure needs a mark on partial results, a sink that waits for a whole one, and a join that pools its grants' inputs or is called twice. Waiting
  makes results later just when a camera has died, so it was not built.
- A camera that hears of a new spec more than a second late still costs the cycles between. So does an instant that is committed a second after it was named, as when the majority is lost in between.
- The ledger drops a link's own fallback when a newer one around a node lists that link, though that one cannot start whole for it. Real processes showed a status that said protected for a second meanwhile.
- A camera that is out of touch goes on with a spec that has been replaced, and not every sink hears of those frames.
- A camera that was out of touch through a first trial can start one cycle after its graph's count does.

## A twin that lacks an end

The outside check found a whole graph whose second copy and fallbacks still lacked a sink. Its status said protected, and one failure cost that sink 464
cycles. It was blamed on healing, wrongly. While the graph took the sink back, it had held a whole grant beside its reduced one. That set was remembered as
its former grants, and tried again when protection was missing. Neither the check of suggested grants nor the exposure compared the twins' ends.

Both do now, and the run that found it (`real_faults.py here DIR --seed 31 --mix edge,switch,restart,two_edges,cable,switch,restart,deaf --scenes 18`) breaks no rule.
 My first version broke the audit in 1 seed of 60: while a graph regrows, its first grant is the whole one that is still installing, and the reduced
pair rightly protects what runs. So the audit begins with a grant that lacks what the status lacks.

A link's fallback was also dropped as soon as a node's fallback that lists the link was active, though that one cannot start whole for the link alone.
It now stays until another really stands in. That has no test of its own but `test_real_programs`, which found it.

## A join that gives up

A join that lacked an input used to say nothing, and its sinks went by their forecast. One whose agent had not heard of a first instant has none, so it was never
told of the other cameras' frames. A real join now sets a timer when an input has to wait, and at the end of its slots sends `lost` on. Simulated frames need none,
since their sinks only count.

It was also wrong to give a second's notice only where the *new* spec has several cameras. When a graph becomes a line, the camera that stays may hear late, and the
old join then starves. [every-frame](every-frame.md#the-seeds-of-all-features) has the seeds.
