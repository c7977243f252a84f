# A seed keeps its scene

One random stream drew the requests, the faults and the delay of each message. So one more message redrew every seed from there on. About one fresh seed in 1,000 breaks a rule, and CI runs about 5,000, so most changes of the product failed it by chance.

**The rule: no draw depends on how many others the product has caused.** [The manual](../docs/internals/simulation.md#a-seed-keeps-its-scene) says how.

| Choice | Why |
|---|---|
| Delays are keyed by the millisecond, and counted within it | With one counter for each process, one more message would still shift all later delays. With the exact time, a shift of a microsecond would. |
| The features, the plant and the controllers' settings still come from the seed's first stream | They never depended on the product, and scripts rely on the settings of their seeds. |
| An event that draws from the first stream fails the run | One forgotten draw would undo the rule, and nothing else would show it. |

Five developers' fixes of an hour were merged just after this. Mixed seeds 1 to 100 had the same faults in the same milliseconds before and after, and 70 of them the same trace to the last byte.
Of all CI's seeds one newly failed, and its two traces first differed at the regression.

## The one redraw

It changed the scene of every seed. No seed was dropped or replaced. Of CI's seeds, these five then failed:

| Seed | Bug |
|---|---|
| 401 | [N1990](bugs/n1990-frame-after-a-retire.md) |
| 620 | [N1991](bugs/n1991-clocks-lean-away-together.md) |
| 115 `--states --with attached` | [N1992](bugs/n1992-needless-inquest.md): a put that added a state cost the old spec its results |
| 17 `--passive --bad-links` | [N1993](bugs/n1993-new-probe-clears-a-lossy-link.md) |
| 72 `--clocks` | K31: the leader's monotonic clock stepped by 57 ms, and plant time followed |

One script relied on its delays. The two `U18…` scripts meant a sync to take longer than 200 ms, but drew it from 150 ms up. They now draw it from 210 ms up.

## The ten seeds of 0.5.0

| Seeds | Kept as |
|---|---|
| 160005121 | `TimeGoesBack.AndNoCameraOrPlcGetsAnInstanceAgain` |
| 160004213 | `StakeOfARepair.LastsWhileAnotherChainMayTakeItBack`, a test of the ledger |
| 172000175 | `Evidence.N1740…`, a test of the ledger |
| 160006543 | `Coincidences.N1765…` |
| 160007502, 160008941 | `TracedSeeds.N624…`, written from the review's account after the fix, and so not seen to fail |
| 160002856, 160009396, 160005496 | `TracedSeeds.U11…` and `U12…`: [faults of the checks](bugs/u11-u12-faults-of-the-checks.md) |
| 160001731 | No script of its own. It is K11, which is open. |

The fix of `--drills` seed 55 is kept as `Shuffle.N623…`. That of N1083 has no script.

## Fresh seeds for 0.6.0

The aim was 200,000, and the machine had time for far fewer. Before the last fixes 750 ran, 200 of them on passive switches, and one showed U11.
After those fixes 1,900 ran with most of CI's options, 690 of them on passive switches. Three broke a rule, and each did so before the last fixes too.

| Seed | What broke |
|---|---|
| 210001251 `--controllers 5` | A copy began to overrun at a new spec's first frame. By its trace it is what is left of [N1831](bugs/n1831-no-fallback-for-an-untried-spec.md). |
| 210004095 `--controllers 5 --zones --with protection` | [N1995](bugs/n1995-commit-before-the-camera-hears.md) |
| 210007050 `--controllers 3 --drills --passive` | A passive switch died, and a fallback's frames got no slots for longer than `gap_us`. It looks like N1312, but is not traced to the end. |

In another developer's run, seed 5282 with `--controllers 3 --states --with attached move timed_change` lost the first frame of a spec with state.
Its put allowed an interruption, so the check may be wrong. That is not confirmed. This seed, 210001251 and 210007050 have no script of their own.

Six more seeds outside CI's sets failed during the last fixes, and fail in the same way on 10476081. None is traced, and none has a script.

| Seeds | Options |
|---|---|
| 194, 243 and 294, of the 150 that follow CI's | `--passive` |
| 47 | `--controllers 5 --mix --passive --with attached move other_camera cancel drain` |
| 35 and 85 | `--controllers 5 --mix --with full_plant attached move interrupt changeover`. In 85 a delivered frame is listed as dropped, as in U12. |

| Excuse in the 1,900 | Uses |
|---|---|
| Cycles of a source that was out of touch | 799 |
| Cycles of a source that heard late from a harmed controller (N1074) | 90 |
| Frames, and cycles, of a device that no host could be sure of | 159 and 11 |
| Results that waited for those of a slower spec | 9 |
| Frames of a former camera that heard late (K11) | 4 |
| Frames of a chain that was over | 2 |
| Runs that were judged only until plant time was bent | 56 |
| Runs whose busy agents were made quick enough (W21) | 21 |

## The rules in 0.7.0

No draw depends on how many others the product has caused. Each request and each fault has a random stream of its own, which follows from the seed and its place in the scene.
It picks its chain by name, and not by position. A delay follows from its purpose, its process and the millisecond. So one more message changes the run only for a moment,
and a change of the product leaves the scene as it was, apart from what answers to the new behaviour. Timing can still shift, and move a fault into a narrow window or out of it.
