# Runs that never came to rest, and counts that were off

This goes on from [long-campaigns](long-campaigns.md#all-features-before-these-seeds-were-traced), for every message but lost cycles and frames that nobody heard of.
No run aborted. Seeds are of the build that ended that page, unless they say otherwise.

## A plan that the ledger never takes

Three messages had one cause: "a change has no answer" (9005001), "not whole again" (9006898) and "has not settled" (20001804). The planner found a seat for an
attached chain, the ledger found no process for it, and the same plan was made again. One run lost 1,067 races with nobody to race. In another a displaced chain was
planned 7,000 times, and neither placed nor revoked.

I first took 9006898 for a graph whose need for a standby hid its missing sink. Printing each task's result showed `placed` every time.

Every caller booked its plan in the planner and ignored the answer. So I printed those answers over a campaign with `--with attached batches`:

| Why the plan did not book | Now |
|---|---|
| A seat was refused if the program had too many calls in *any* slot of the hyperperiod, as it has after a process dies. | Only the seat's own slots count. |
| The search prices a seat by the lanes that it adds. Beside simulated frames it may add none, and still lengthen the real call into another chain's turn. | The planner books an attached chain's seats on trial, and plans without seats if they fail. |
| A simulated chain's seat whose run was overbooked. I take it for plans that were racing, but did not prove that. | Nothing. The ledger decides. |

| Option for the second | Verdict |
|---|---|
| Count the real frames of each batch in the search | Exact, but a third copy of the rule, and the next difference would loop again. |
| Book every plan on trial | Not measured. It would book each batched plan twice, on the path of large repairs, and only attached chains have the rule that differs. |
| Book attached chains' seats on trial | Kept. |

Behind that, a repair whose plan does not book now counts as having no place. So a further difference can cost a chain, but no longer leaves one displaced for ever.

## The other faults of the product

| Message | Cause | Now |
|---|---|---|
| not protected again (9000089) | A graph's start was told only by the controller of its first source. After a restore another source took a second to dial that one. With a lasting cut it would never have started. | Once the reports repeat, any controller that has them all tells. Letting all tell at once would put up to five entries in the log for each start. |
| counted only 97 of 306 (9002144) | A restarted sink counts from its first frame. That came 0.8 s later on a repair's grant, and the wait was in no count. | A new grant ends that grace. I first ended it when the old grant is erased, which changed nothing: removed grants linger for a second. |
| has not settled (`--haste --with attached`, 6001066, a later build) | A chain was given a copy of its former grants every 160 ms. They held three fallbacks for one node. Only an older one kept the survival time, and the ledger lets that go once the newest runs. | A copy is judged without the fallbacks that later ones replace, as a home was already. The ledger has since learned to keep one that the survival time needs. |
| on a failed path after two seconds (10000754, a later build) | A stage failed on every frame, and two puts came. Failures on trial are put down to the new spec, so each trial ended the streak. | A trial begins no streak, but goes on with one of three failures or more. |
| revoked before its path had time (11002893, a later build) | An agent took a step of its clock for a stall, and was quiet until it had a table. Its neighbours' echo was from before the step, so it measured half of the step as each link's delay. All were `degraded` for 5 s. | The echo of an end that is deaf measures nothing. |
| granted on a node that is dead and in doubt (`--haste --with graphs`, 30193, a later build) | A switch was silenced inside a live agent. Its devices were still heard and had yet to report it, so they vouched for it, and a graph's remnant got a grant between them. I first blamed the learned wait. | A switch's own devices are no witnesses for it. |

## A timed change that was 20 s late

It was asked for 0.37 s after the controllers' wall clocks had been set right ([outside-check-4](outside-check-4.md#what-broke)). I looked for the old time in the log's
stamps, but the request reads the clock itself. It read it with `absl::Now()`, which extrapolates from the processor's counter and asks the kernel only every 2 s or so.
A program of ten lines saw a step 1.46 s late. All readers now ask the kernel. The test steps a controller's clock by 600 s, and 0.2.0 is off by just that.

## Where the oracle was wrong

| Message | Why it was no fault |
|---|---|
| revoked while a place is in doubt (20000848, 9017368) | A node's clock had stepped by 4 to 5 ms, and was not corrected. Its links noticed only after the oracle had taken the step for over. |
| on a failed path after two seconds (9010079) | The chain had been repaired, and its new node stalled. The oracle merges a host's stalls, and went by the date of the first. I first suspected the model of a busy agent, which never stalled for over 22 ms. |
| counted 4, and 3 were due (9012015) | A timed retire ends a trial at the next frame of its rate, and not when the ledger notices. |
| counted 181 of 182, and the like (10001093, 11002955, 11004863, later builds) | The oracle aligned a timed instant to the rate of a spec that was only in line, and had no turns. |
| counted only 24 of 130 (9011915) | The sink was killed while a trial was undecided. Those frames were in its memory alone. A successor could only invent losses for them. |
| plant time has jumped (9017506) | A follower's monotonic clock stepped while the new leader had no time yet, and took the follower's. |

## The entry that aborted 0.2.0

[The mix did not find it](mixed-simulation.md#what-it-finds-in-020) in 2,500 aimed seeds, since it takes two deaths in order, on nodes that are short of processes. `--attrition` makes
those likely and leaves the rest to chance: all chains call one program, each has a timed move, and four deaths hit random grants. With the abort planted again, 26 of 300
seeds find it. Without, 200 of 200 pass. It is a scene, so the mix by itself still would not.

## What is left

- A chain can stand in its own way. One that had only a fallback that was too slow stayed unprotected on an empty plant (11003128, a later build). No search found a place beside its own
  grants, and the way back to its former ones is taken only by a chain with no protection to lose. I did not prove that no such place exists.
- A stage that begins to fail less than three frames before a trial is judged only after it.
- A restarted sink still leaves out up to a second if its old grant comes back within that time. The oracle allows half of that, and no seed has shown it.
