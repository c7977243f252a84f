# A net under the new life cycle

## The problem

The simulation had found about 17 of the last 234 bugs. Its main test left out attached chains and graphs. In no run did a camera skip, start late or fail,
and no new model was broken, so a trial hardly ever had anything to judge. Its rules for trials and undos read the ledger's private fields and repeated its
reasoning, and had shared a mistake with it twice (N243, N247). The agents' test rig has scripted controllers, and so missed bugs that lie between the two.

## What was built

**Nine more features:** stopped lines, ends whose programs are off, cold cameras, late cameras, programs that crash with a frame in hand, broken new models,
successors, a hall that loses the controllers, and an operator's commit. Clients also cancel and correct open changes. The storm aims the new troubles at a chain
that has just been given a grant.

**Rules by what users see.** `ChangeRules` keeps an account of each chain's spec from the requests and the states of their changes. `SpecTerms` holds every frame against it.
A frame is tied to its spec by its camera, period and size, and a result by the models that it has passed. The account reads two things that a client gets in another form:
whether a chain was interrupted, and whether a spec has only ever failed.

**Scripts.** There were two ways to put the real controller under a short test.

| Option | For | Against |
|---|---|---|
| Give the agents' rig a controller core | Its tests stay where they are. | Most of them send hand-made messages, which a real controller would contradict. It has no Raft, so no paused or new leader. |
| A script over the simulation's cluster | 150 lines, with three real controllers, agents and carriers. The ledger's and the changes' rules are checked for free. | No control over single datagrams. |

We took the second. A script takes 15 to 75 ms, but for those that wait out a minute.

## Does it catch the known bugs?

This was measured on the life cycle of 0.4.0, at commit b9229cba, where the new features and rules were behind `--changes`. All three scripts failed there, on each of three seeds.
Of seeds 1 to 200, 20 broke a rule: 13 committed a program that had answered nothing, 4 took a sound change back, 2 gave results of a spec that was said to be gone, and 1 left a changeover half made.

| Bug | Options after `--changes` | Output | What the trace shows |
|---|---|---|---|
| K9 | `--seed 169` | `plc1 had a result of c4 at 3676769, from a spec that was said to be gone` | The chain had been retired, and its grants freed, a second before. The controllers paused before its agents heard. This is a plain retire; the script has the timed one. |
| N108 | `--seed 38 --with changeover successor broken_model line_stopped full_plant --without graphs protection end_off interrupt restore camera_cold camera_late make_room rebalance several_stages` | `a changeover is half made: steady2 has gone back, and c15 is retired` | The trial failed after a stopped line, and the retire beside it stood. That chain had been revoked; the script has the running one whose room is taken. |
| N346 | `--seed 199 --with graphs several_stages camera_cold broken_model --without line_stopped end_off interrupt full_plant protection program_dies program_crashes restore` | `a change of c9 is committed, though broken1 has answered no frame` | One camera of the graph was cold from the put on. Seed 201 is the same. |

## The eight seeds of 0.4.0

`simulation --seed 83000001 --runs 3000` on 93046f2d. Their scripts are in `tests/simulation/coincidences_test.cpp`, in this order.

| Seed | Cause | At fault | Its script on 0.4.0 |
|---|---|---|---|
| 83000563, 83001505 | A chain was admitted just after the agent of its sink or source had lost the controllers. That agent never counts as failed, so the chain could be neither installed nor revoked. | The checker, since doubt never revokes | Passes |
| 83000723 | The undo of a changeover interrupted a sound simulated chain to give it its old spec, and four cycles were lost. | The undo | Passes. I did not find what made the undo interrupt. |
| 83000722 | A move to another camera was taken back at once. Both cameras had a turn in one period, and the sink heard of only one. | The handover | Passes, at all eight phases that I tried. |
| 83001033 | Three last frames of a 10 ms spec were lost after a move to a protected 40 ms spec with a gap of 110 ms. The checker turned that gap into cycles of the new period. | The checker | Passes |
| 83001141 | A move to another PLC passed its instant while all controllers were paused, and a timed change overtook it. The former PLC counted 30 cycles as lost. | The counts (N340) | Fails, with 94 or 95 cycles |
| 83001784 | The source's agent was cut off just as a migration to another phase ended. The old grant was freed while the camera still had its turns there. | No confirmations | Fails |
| 83001903 | A source heard late of a move from an attached spec to a simulated one. It ended the first a period before it began the second. | The handover | Passes, at all eight phases that I tried. |

So three of the five faults of the product have a script that tells their story and was not seen to fail.

## What it found in the new life cycle

None of these was in a release, but for the last.

| Effect | Cause |
|---|---|
| Controllers disagreed | After a snapshot, a status and its versions had separate copies of each grant, and the ledger compares grants by address. |
| Every controller stopped | An interrupting changeover of one step freed its old grants twice. |
| An acknowledged chain was retired | A changeover interrupted it before its first result, and was then aborted. |
| A change said `aborted`, and was half made | A timed change overtook one chain of an interrupting changeover. Now only that chain leaves it. |
| A retire named no unconfirmed source | The chain had been revoked, so it had no grant whose source could be asked. |
| A frame of the old spec got the new model | A timed instant was not moved out of the cycle of a frame rate that was put later. |
| A put stopped a chain that delivered | Its second copy was not ready, so it counted as not begun. |
| A request never had an answer | Making room counted on the grants of an edit that was allowed to interrupt. |
| A graph never started | A new grant of a version that was still held waited for a checklist, which no frame could meet. |
| 231 cycles counted as lost | A chain left an interrupting change before that was armed, and was due from time zero. |
| A few cycles lost, or counted so, around an abort | Simulated sources had no time to hear. Two cameras did not agree on whether to skip the aborted spec. A second change cut a drain short. The old grant was freed with frames on their way. |
| The first cycles of a simulated spec counted as lost | Its duty began before its instant, or its source did not report a late start. |
| Good results counted as lost, or a whole duty twice | An abort gives the same generation a new duty, which a sink that heard late mixed up with the old one. |
| One seed gave two runs | Probably the order of a hash set, in which sources were asked to confirm. That order is now fixed; I did not see the failure myself. |
| Frames of an aborted spec had no word | The sink's agent skipped the old version's pause, though the aborted one sent to the same sink. |
| The leader stopped | A changeover took the draining room of a retired version, and gave that a reason as if it were displaced (seed 51718). |
| A fallback never became ready | It was probed while its source's clock was far ahead, and waited for that time. |

The stricter reading paid. It would have been simpler to excuse every miss while a source is `unconfirmed`. That would have hidden the aborts that gave
simulated sources a microsecond to hear. So a miss is excused only if the source is really out of touch, has had more than the 100 ms that it is given, or an operator has committed without it.

One planted bug showed a hole in the checks. An old spec that was never repaired while its successor loaded passed 300 seeds, since its failed grant was gone by the time of the check.

## What is open

This was the state before [the next campaigns](rare-seeds.md), which mended the traced causes of N431 to N433 and have the present list.

The aim of 100,000 clean seeds is not met. On b99931bc, 10 of fewer than 2,500 seeds from 50001 broke a rule; the run was stopped by its time limit, after seed 52335 at least.
On e75b73ed it was 6 of 3,200 from 40001. Of those, 40960 and 41343 are mended, and 41178 was the checker's mistake. That campaign excused 495 counts with backdated cycles,
46 frames of a former camera, 8 of a camera out of phase, and the rest of 140 runs after plant time was bent.

| Bug | Seeds | What the trace shows |
|---|---|---|
| N430 | 50223, 52335 | A put that only edits an armed spec supersedes its change, and the new change commits before that spec's instant. So the old spec has frames for up to a second after the commit, and even after a retire. `earliest_switch` gives the present for a candidate that has an instant, and should give that instant. **Mended since,** with the test `AnEditOfAnArmedSpecWaitsForThatSpecsInstant`, which fails without it. |
| N431 | 51591; 41811 on e75b73ed | A chain is revoked, though the checker's planner finds it a place. Not traced. |
| N432 | 50352, 50407, 51225, 51375, 52321, 50387; 41040 on e75b73ed | Cycles lost or uncounted, mostly one and once 57, and one frame with no word. Not traced, so the checker may be at fault. |
| N433 | 42247 on e75b73ed | A cancel was decided at a stale plant time after all controllers had paused, and one result of the cancelled spec came 11 ms after `aborted`. |

Seen on earlier commits and not mended: after a dozen cold starts a restarted sink was told of old instances again, and two attached chains stayed unprotected on an empty plant.

## Wrong guesses

- I expected the checker to be the slow part. It takes 7% of a run and the planner a third, and no function has 2%. A seed takes about half a second.
- The first run on the new ledger failed 55 of 100 seeds, and all but a few were the account's own mistakes. A status names a change that is `aborting`, which I had taken for membership.
- For a cancel just before a move to another camera, I first let the new camera always begin the aborted spec. Then both cameras sent, whenever the old one had heard in time.
  Sources in different agents must either all take the short cut or all keep to the order, and only the second needs no agreement.
- Two seeds that lost every frame for seconds were the agents' quarantine at work. The simulation had mended a crashing program without restarting it.
