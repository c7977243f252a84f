# Rare seeds of the new life cycle

## The problem

Three or four seeds in 1,000 broke a rule, and the aim is 100,000 with none. **It is not met:** about one in 1,000 still does. No single cause was behind many of them.

## What was wrong in the product

| Effect | Cause, and the rule now |
|---|---|
| A revocation beside free room (N431) | A round's planner does not know what the end of a change frees, or that a placement will fail. Such ends now come first, and a revocation after either is planned again. |
| A put got 429 for ever | The planners heard of a barred program only with the next change of a part. |
| A chain said `running` on a grant that missed its deadline | A drain moved it during an edit that was then aborted. Now a drain must prove both specs, and an abort drains a repair that does not. |
| An acknowledged chain was retired | A changeover took the room of one that had not begun, or a correction that interrupts dropped one that was being added. |
| A result of a cancelled spec (N433) | A camera that has missed an abort no longer takes the chain from the old one. |
| A retire named no running source | Its agent had been cut off too recently to show. A displaced or just revoked attached chain now always asks. |
| A stage was committed untried | A draining grant on the same node counted as having run it. |
| A graph never ran | Its checklist waited for a camera that led only to a lost sink. |
| A repair was revoked at once when its link became degraded | It now has as long as one that was planned onto such a link. |
| Cycles lost, or counted so (N432, N369) | A late simulated source did not say so. An abort paused another change's version, or skipped a first frame. A move began before the last one had. A duty outlasted a timed change or a retire. |
| Too many or too few cycles counted | A sink forgot runs that it still had to take back, and a stale end took back a whole trial. |
| A frame with no word (part of K11) | The forecast left out a first turn just before a retire, and an aborted spec's frames in two cases. |

## What was wrong in the checks

These now let more pass, each since the contract allows it:

- The turn of a migration to another phase stays with the old grant until the instant that the agents use, also before the first duty.
- An aborted timed change overtakes nothing, and a source counts as changed against the spec at the time of the request.
- A trial may stay open while its graph has no room for the end that would try it.
- A version that gets the frames on a failed path has its own two seconds, and one that goes back after an abort says `admitted`.
- A spec that has only failed, or has yet to load its fallbacks after an interruption, has no gap to keep.

These excuse open bugs, and are counted: K44 also on the way back from an abort, a camera that only the newer of two grants has (K11), and an agent whose datagrams wait over 50 ms (K23, N620).

## What failed

- Busy agents that read for 1 ms at a time, as real ones do, made lasting overloads more frequent, since a simulated datagram takes up to 0.8 ms. That was taken back.
- Applying all of a round's revocations last held them up until 1.6 s, since a graph waited for the very chain whose revocation waited for it.
- A seed did not get cheaper. The planner takes a third of the time, and no function has 1.5%.

## The campaigns

The long one, shortly after 9aa1c358, ran about 30,000 mixed seeds from 51000001, and 26 broke a rule. Its counts were lost. Each of the eleven other kinds ran 700 seeds, and two of `--haste` broke one.

The last ran on 54236295 with the commit "Tell the planners of barred programs, and name a deaf source". Of 9,261 mixed seeds from 61000001 and 62000001, 7 broke a rule:
61001195, 61002038, 62001282, 62001815, 62001829, 62002257 and 62002974. They look like N623 and N624, and were not traced.

| It excused | Times |
|---|---|
| Cycles of a source that could not confirm its order | 19,362 |
| Backdated cycles that a sink may lack | 1,503 |
| A frame of a former camera that heard late | 413 |
| Runs judged only until plant time was bent | 363 |
| Results that waited for those of a slower spec | 63 |
| A frame of a camera that was out of phase | 14 |
| A late revocation beside room that opened while it was planned | 5 |
| An agent that got more datagrams than it could read | 4 |

The scenes are in `counts_test`, `room_test` and `coincidences_test` of `tests/simulation`, and in `forecast_test` and `sinks_test` of `tests/agent`.
Only N369's was seen to fail without its fix. The others were written from failing seeds, and have run only with their fixes.

## The campaigns after 7a814142

Every violation was traced. Each campaign began at a fresh seed, and ended when the next build was ready.

| Commit | Kind | First seed | Seeds | Violations | Causes |
|---|---|---|---|---|---|
| 7a814142 | Mix | 110000001 | 11,324 | 16 | N1070, N1072, N1074, N1076 twice, N1077, N1078, N1080 four times, N1081, N1082, N1084, N64's limit, one check |
| The same with the first fixes, uncommitted | `--haste` | 111000001 | 5,089 | 1 | N1075 |
| cb9c3308, before its last rebase | Mix | 110020001 | 1,930 | 2 | N1079, one check |
| 5e88710a, before its last rebase | Mix | 110030001 | 931 | 2 | N1073, one check |
| 82588c13 | Mix | 110040001 | 4,005 | 4 | N622, N1084, N1085, and the first fix of N850, mended in c2f4a38b |

So the mixes went from 1.4 violations in 1,000 to 1.2, which so few seeds cannot tell apart. Nearly every seed had a cause of its own, so many more causes must remain.
No fresh seed has run on the last fixes, and none of `--drills`, `--contests`, `--attrition`, `--large-failures` or `--readmissions`: the machine was too busy.

| It excused, in the order above | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Cycles of a source that could not confirm its order | 26,822 | 244 | 4,833 | 3,211 | 8,449 |
| Runs judged only until plant time was bent | 477 | 0 | 80 | 33 | 177 |
| A frame of a former camera that heard late | 216 | 0 | 8 | 6 | 160 |
| Results that waited for those of a slower spec | 65 | 0 | 6 | 2 | 11 |
| A frame of a camera that was out of phase | 30 | 0 | 5 | 0 | 7 |
| An agent that got more datagrams than it could read | 24 | 0 | 0 | 0 | 1 |
| A late revocation beside room that opened while it was planned | 0 | 0 | 2 | 0 | 1 |
| A revocation for room that another of the same round freed | 1 | 0 | 0 | 0 | 0 |

The product's causes are in [N1070 to N1085](bugs/n1070-n1085-rare-seeds.md) and [N622](bugs/n622-room-after-an-abort.md). Four checks now let more pass:

| Seed | What passes now |
|---|---|
| 110005068 | A cycle is listed with the drop of one copy, though the sink got another after the deadline. |
| 110030685 | A program is blamed for a frame that was withheld from it, though it answered that picture later, after the sink had heard. |
| 110003667 | Cycles are lost while a camera that is out of touch is named for a turn that has passed to another phase (N1074). These count as excused. |
| 110020227 | The same in a migration, if the old path has failed. These are not counted. |

In seed 110001012 plant time went back by 2.9 s. All agents but one had been killed over two cold starts, and the simulation's wall clocks run backwards. That is [N64's limit](bugs/n64-plant-time-goes-back.md).

**Wrong guesses.** I first took the jumps of plant time for a quirk of the simulation's evenly spaced clocks, but one wrong clock on the leader would do the same (N1076).
The first scene for N1072 passed without the fix, since the camera was still named for a drain.

## The campaigns after 08ddaa71

| Commit | Kind | First seed | Seeds | Violations | Causes |
|---|---|---|---|---|---|
| 08ddaa71 | Mix | 140000001 | 5,000 | 9 | N1281, N1282, N1283, N1287, N1310, N1354, and three below |
| 08ddaa71 | Full plants of protected, simulated graphs | 141000001 | 2,000 | 2 | N1284, N1285 |
| d41ae003, before its rebase | Mix | 142000001 | 4,100 | 2 | K11; 142003147, a gap after a program hung, which passes on aca36971 |
| aca36971, before its rebase | `--passive --with protection graphs` | 143000001 | 375 | 3 | N1286, and two below |
| The same | `--zones --states --with protection graphs` | 144000001 | 875 | 0 | |
| 65371321, before its rebase | Successors and cancels on full plants | 145000001 | 925 | 0 | |
| 65371321 | Mix | 146000001 | 2,775 | 0 | |
| 33f1c152 | Mix | 147000001 | 3,250 | 6 | [A wrong check](interludes.md#the-check), and five below |
| 33f1c152 | `--states --with attached` | 148000001 | 475 | 2 | Below |
| 33f1c152 | `--zones --with protection` | 149000001 | 850 | 0 | |
| 33f1c152 | `--passive` | 150000001 | 375 | 1 | Below |

The clean run of 2,775 was luck: five of the next six seeds fail on that commit too. So the mixes still break a rule about once in 1,000.
The causes are in [N1280 to N1287](bugs/n1280-n1287-rare-seeds.md), with the seed that did not end and 130002091. Seed 130002012 has a former camera that heard late, as in K11.
The two worst finds after that came from campaigns aimed at protected graphs, which the default mix seldom stresses.

One check lets more pass: an overload has two seconds to end after a restore too. In seed 875 on d41ae003 the restore began a backlog, which showed in one sample.

These are not mended. Only those with a cause were read.

| Seed | What breaks |
|---|---|
| 147002403 | A chain moved twice without gaining a fallback, and then stayed unprotected on an empty plant (N623). |
| 147000607 | A change was committed while the old camera's path was dead, and its last frame had no word (K11). |
| 147003063, 143000321 | A sink never heard of a frame. |
| 148000157 | A graph with two sources was corrected 10 ms after its switch, and lost its first cycle. |
| 147002958, 148000227 | One cycle was lost on a healthy path. |
| 147001898 | A frame is listed as dropped, though its sink got the result. |
| 140002648, 140004623 | A program is blamed for a frame that it answered well. |
| 140003456 | An agent's monotonic clock stepped by 64 ms just after a cold start, and a chain lost its cycles for 3 s. |
| 143000303, 150000269 | A sink on two hosts heard of a cycle twice, or out of order. |

## What is open

The seeds are of the long campaign, and most were not traced. Later commits may give them other runs.

| Bug | What breaks | Seeds |
|---|---|---|
| N621 | A chain is revoked though it had a right to room. In one traced case its camera's switch was down, so no request waited for it, and the switch came back. | 51002092, 51006455, 51007099, 51010587, 51012943, 51017273, 51018130, 51022589 |
| N622 | A retired chain does not get its room back after an abort. | 51011828, 51019096, 51022435, 51027674 |
| N623 | A chain is not protected again on an empty plant, or gets repairs without end. | 51005711, 51015691, 51029935, 51008476, 51010614 |
| N624 | A few cycles are lost or uncounted, a frame has no word, or a healthy chain is displaced. | 51002297, 51004168, 51006887, 51010681, 51014467, 51016015, 51016882, 51019919; `--haste` 53000679 and 53000691 |

N625 was [a bug of the check](bugs/n625-condition-held.md). N623 has not shown in the campaigns after 7a814142. [A put that was busy for ever](bugs/n1086-put-busy-for-ever.md) is mended. [Five causes of N621 and N623](bugs/n621-n623-causes-found.md) have been found and mended. N620, K42 and the traced seeds of N624 have been [mended since](lost-and-miscounted-cycles.md). K44 and the rest of K11 are not mended. One run with a dozen cold starts was N64's limit, for which the checks have no excuse.
