# Campaigns of the last round, and faults that were seen once

## New seeds with all features

| Build | Seeds | Violations |
|---|---|---|
| bf917283 | 9,000 from 60000001 | 4 |
| bf917283 | From 60009001, stopped before its end | 1 |
| 1bed1fa7, with the narrower checks | 1,500 from 70000001 | 1 |
| a3bfc72d | 3,000 from 80000001 | 5 |
| 5e09dba5 | From 80003001, stopped after at least 5,500 | 6 |
| dc14c461, with the checks of the rules of repairs | 2,000 from 90000001 | 2 |

That is far from the aim of 200,000, and too few to tell the last rate from the first.

| Seed | What happened | Now |
|---|---|---|
| 60008185, 60010169 | A torn or silent grant kept a camera's turn. | Mended: [N164](bugs/n164-whose-turn.md#protected-chains). |
| 60003382 | A timed spec's first frame was withheld. | Mended: [N230](bugs/n230-instant-moves-earlier.md). |
| 70000263 | A status did not say that protection was missing. | Open: [N246](bugs/n246-draining-fallback-counts.md). |
| 60005497 | Agents were busy. A healthy link became suspect 55 ms after two others of its switch came back, and a chain was displaced. | Mended: [N254](bugs/n254-resent-three-times.md). |
| 60007525 | A sink counted 75 cycles where 74 were due. Its chain passed a trial on another camera, made a timed change 0.1 s later while its new path was silent, and was retired. | Mended: [N275](bugs/n275-awaited-duty-ends.md). |
| 80000102 | A move to another phase lost a frame while the controllers had no majority. | Open: [N253](bugs/n253-end-of-a-move-told-late.md). |
| 80000439 | Two grants of one phase carried different frames. | Mended: [N252](bugs/n252-one-phase-two-frames.md). |
| 80006139 | A graph's standby never started. | Mended: [N276](bugs/n276-shared-join.md). |
| 80002032 | A chain whose stage failed every frame had no other place for 1.9 s, and had not finished its move at 2 s. | It is K33. The check excuses that only if there is no place at 2 s, and was left so. |
| 80003423 | All controllers restarted with useless wall clocks. The two agents that knew the time were heard only after the vote, and plant time went back by 2.5 s. | Open, a rest of N64, with a test. No fix was tried. |
| 80008401, 90000595 | The first frame of a spec was sent onto a dead path, and its sink heard nothing of it. | Open. They look like K11, and were not traced further. |
| 80000261, 80007906 | A chain of five stages was not protected again on an empty plant. | Open. They look like K37, and were not traced further. |
| 80005146 | A link was degraded just after the check had found all parts open. | The check was wrong. Its time now runs from when the link is open again. |
| 80002945, 80008518 | An undo after a restore. | The check was wrong: it had forgotten the history before the backup. |
| 90000003 | An undo moved a chain to make room. | The check was wrong: it took the move for the undo itself. |

| Excuse | In the 9,000 | In the 1,500 |
|---|---|---|
| A frame of a camera that was out of phase | 4 | 0 |
| A frame of a former camera that heard late | 23 | 66 |
| Backdated cycles that a sink may lack | 413 | 74 |
| Runs whose frames were judged only until plant time was bent | 397 | 56 |
| A result of a timed spec whose withdrawal may be unheard, counted wherever it applies and not only where it was needed | 66,208 | 10,393 |

| Excuse | In the 3,000 | In the 2,000 |
|---|---|---|
| A frame of a camera that was out of phase | 0 | 0 |
| A frame of a former camera that heard late | 29 | 24 |
| Backdated cycles that a sink may lack | 159 | 87 |
| Runs whose frames were judged only until plant time was bent | 117 | 79 |
| A result of a timed spec whose withdrawal may be unheard | 19,507 | 12,293 |
| A revocation for room that another of the same round freed ([N284](bugs/n284-room-freed-by-a-revocation.md)) | Not checked | 0, but 2 in seeds 1 to 1,500 |
| A revocation after 1.5 s, beside room that opened while it was planned | Not checked | 0, but 3 in seeds 1 to 1,500 |

The allowance for the last frames of an earlier spec is gone, since `gap_us` now counts them.

## The last seeds

At f509ede0, 6 of 4,000 seeds from 91000001 broke a rule. The seeds below 3,000 are with `--with attached changeover`.

| Seed | What happened | Now |
|---|---|---|
| 91002408 | A sink stopped counting after a timed switch onto a dead node. | Mended: [N321](bugs/n321-awaited-duty-left-out.md). |
| 91001021 | A chain kept a fallback that was too slow. | Mended: [N331](bugs/n331-too-slow-for-the-link.md). |
| 91002280 | A chain whose stage overran every frame had no other place for 1.9 s. It got one 1 ms after that was freed, and had not finished its move at 2 s. | It is K33, as in 80002032. |
| 91000133, 91002709, 91003355 | A new chain stayed `displaced` for over 2 s while an agent of its only path was out of touch. | Open, as K28: [N195](bugs/n195-stranded-timed-change-revoked.md). The check has no excuse for it. |
| 54, with 3 controllers, at a3bfc72d | A chain moved back into the slots of its draining grant, and a frame overran. | It is [N252](bugs/n252-one-phase-two-frames.md), and passes with that fix alone. |
| 2242, 857 | A trial's cycles were counted as lost. | Open: [N340](bugs/n340-trial-ended-unheard.md). |
| 83, also with `make_room full_plant` | A chain on a dead node lost its grant and was revoked. The controller of its camera's agent had paused, so the camera went on for 0.15 s after the sink had let go. | Open, as K11. The check does not count such an agent as out of touch. |

## Tries to repeat K72 to K78

None showed again. That does not show that they are gone: each was rare, and old seeds no longer give the same runs. [Their page](bugs/k72-k78-seen-once.md) says what each was.

| | The try |
|---|---|
| K72, K73, K77, and the real processes of K78 | Ten runs of `real_faults.py` on a build from before these fixes, five on the mill and five on the ring, on four cores of a busy machine. They had 125 faults, with quick restarts of agents and restarts of all controllers, 38 bad specs, 110 timed switches of attached chains and 628 revisions of torn graphs. No rule broke, but for seven findings that a stall explains: six results, and one displaced chain. They had no faint fault of the kind in K77, other than the ring's lossy link. |
| K74 | 400 seeds from 2004701, `--with attached --without graphs`, at 1bed1fa7. |
| K75 | 200 seeds from 8004201, `--with protection link_one_way pause agent_cut_off`, at the same commit. |
| K76 | 200 seeds from 1201, `--with graphs --without attached`, at the same commit. |
| K78, the degraded link | 200 seeds of `--bad-links` from 70000001, at the same commit. It had shown once in 12,000, so this says little. |

**What it cost.** I first ran the real faults on an older build, where three runs broke `counts_never_fall`: a retired chain's sinks changed their order. The later build does not do that.

## Five more seeds

The first two are with `--with attached graphs`, and the others with `--with timed_change changeover`. All five failed at 21c79d2f.

| Seed | What happened | Now |
|---|---|---|
| 93500116 | A spec's only path was dead when its timed change came. Its cameras had one more turn, and the sink heard nothing of that last frame. | Open. It fits K11's line in the known issues: a change, and a fault just then. Why the sink did not await the frame was not traced. |
| 93500180 | A graph's repair never started, since the failed path still carried frames. | Open: [N361](bugs/n361-repair-behind-a-path-that-still-works.md). |
| 77461 | A chain lost two repairs in one round, and was left with the later failure's two seconds. | Open: [N362](bugs/n362-two-repairs-taken-back.md). |
| 77755 | A changeover failed by real faults. 5 s later, its undo put back the spec that had been waiting before it, with the old reason. | By reading, the check is wrong: it takes that revision for a newly failed trial. It was not changed. Why the put came 3.5 s after the rest of the undo was not traced. |
| 77630 | Two controllers restarted, and the third, which was cut off from the agents, became leader. 23 ms later it called three agents unreachable, and a graph that had yet to start was displaced. | Open. It fits [K69](bugs/k67-k69-k70-traced-seeds.md). |
