# A second reading of the tests that the last fixes changed

The reader is a model that wrote none of them. It only read `25711f89..f42514c1`, and ran nothing.

| Test | Verdict | Reason |
|---|---|---|
| `RareOverrunsWithholdNothing` (unlisted) | Was weaker, mended | It left when N1638's fix was undone, and did not return with the new one. It is now back, unchanged. |
| Deleted script of W1 | Was weaker, mended | Its successor had no chain. It now demands that the chain is revoked, and comes back. |
| Deleted script of N1579 | **Weaker** | It counted a camera's pictures. Its successors check the plan, and older tests that the camera gets the booked delay. None has both with a pause after the leader. |
| `SlowFramesAreWithheldForACameraThatSkips…` (unlisted) | **Unclear** | Its priorities went from 1 and 9 to 5 and 5, beside a change of the product, and no reason is given. The checks stand, but the old scene is no longer run. |
| Deleted script of N1620 | As strict | A plain test makes the same two demands with no burst. It watches for 8 s, not 15, and `Knocks` covers 30. |
| Deleted script of N1701 | As strict | A plain test sets every port down, and sends packets along the ways. It has no chain. |
| `ARepairDoesNotGiveWayAfterItsTwoSeconds` | Rightly different | Its old scene was N621, and it asked for the opposite of that bug's test. The checks and the 2 s stand. |
| `Knocks.VouchForResults…` | Rightly different | Knocks now put off a silence, so it waits 1.3 s, not 0.5. It also checks the date. N1620 names the cost. |
| `test_n1580_n1594_…` | Rightly different | N1579 had cut its packet delay below the 0.1 s that it is about. A period of 1.25 s gives that back. The deadline and the checks stand. |
| `test_an_undo_sets_the_timed_changes_again…` | Rightly different | It relied on N2102 to prune a waiting chain, and now retires that by name. The next test still undoes such a prune. |
| `dues.cpp`, N1995 | Rightly different | Wider, after seeds 771 and 812 failed. A duty that outlasts an early commit gets the bound that it has in a trial. No cycle may fall between two duties. |
| `clients.cpp`, N1987 | Rightly different | Wider by one case: the revision of the same command that first shows `next`. The spec must still match. |
| `record.cpp`, N1331 | Rightly different | Wider by one put, which names the present revision and only adds the copy. A repeated request cannot do so. |
| `change_rules.cpp`, N2038 | Rightly different | A correction also inherits from a change with no members. That is the new rule. |
| `accounting.cpp`, `spec_terms.cpp` (unlisted) | Rightly different | Programs are now told the time between frames (N2180). The match is still exact. |
| `PinnedTrackerOfAnOlderRelease` | Rightly different | It starts before the leader adds the copy. The marked case is now plain, and a narrower one is marked. |
| `HangingFrames` (unlisted) | Rightly different | Its stand-in now reports a stuck process, which the fix relies on. The checks stand. |
| Scripts in 24 parts (unlisted) | Rightly different | Each part has the old time for a sixth of the work. That limit only catches hangs. |
| `open.txt` (unlisted) | As strict | Seven more lines went, whose scripts were gone already. |
| `TornAndWhole`, `OnItsFallback`, `FurtherHost`, `KeepersInAnUpgrade`, `undo_interruptions`, quarantine, the bed's cards | As strict | Shared set-ups and new names, with the same checks. |
| `Verdicts.U19…` | As strict | It turns on what a controller now turns on. A new test covers an unknown key. |
| K2, K49, N621, N1353, N1993, N1995, N2052 to N2055, U3 | Stricter | The marks are off, in the same scenes. |
| `formats/released.txt` | Stricter | It pins the fields of 0.6.0, and drops none. |
| W26's excuse, open seed 17, `LastProcess`, `Deaths`, N1658, a lost part's fate | Stricter | They excuse less or check more. |

## The four weaker rows of [the reading before](second-reading-of-later-fixes.md)

| Row | Mended? | Reason |
|---|---|---|
| `miss_rules.cpp`, U12 | Yes | A miss must name a program that one of its chain's grants had at that hop. |
| `change_rules.cpp`, N1983 | Yes | It demands an earlier timed change that has just been made or called off. |
| Deleted scripts of N1519, N1586, N1922, N1925 | **No** | New marked tests show the rests of N1586 and N1925. Still none measures the repair time, real pings, repeated faults or first frames. |
| Redrawn seeds | **Partly** | Drill 55 has `Shuffle.N623…`, and N1993's seed is no longer excused. N1083 has no script, and K31's seed is still excused. |

## New tests

They got only a glance. Each asserts something. Two could fail by chance on a busy machine:

- `test_k49_…` gives a put 2 s of real time, and the slowest took 1.4 s. It now runs alone, with the same limit.
- `test_nor_by_a_controller_that_has_restarted_since` left a save 0.5 s to reach the disk. It now waits for that save.

## After the reading

N2146's test passes with its former priorities too, and now runs with both. N1579's script has no successor with a real camera.
