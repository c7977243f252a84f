# The last checks of 0.5.0

These first ran on the product's code of 5f9e4e4c, in a fresh clone. Most shared 32 cores with each other, at a load of about 55.

| Check | Result |
|---|---|
| `make demo`, `make demo-real` | Both kept all of their promises. |
| The tarball, unpacked elsewhere | It ran the example's chain. |
| The 109 long tests under ASan and UBSan | No report. **One failed**, and the fault could not be made again ([N1250](bugs/n1250-a-seat-left-empty.md)). |
| The 107 long tests under TSan | No report. **Two timed out after 20 minutes** while they planned passive plants offline. That limit is now an hour. Run again, they passed in 17 and 21 minutes. |
| 5,500 mixes from seed 130000001 | **Two broke a rule**, and neither is traced. In 130002012 a sink never heard of a frame. In 130002091 a chain lost one cycle more than its `gap_us`. |
| The next 250, from seed 130005501 | **One did not end** within 23 minutes of processor time, so there is no verdict on any of them. We do not know which. Its one stack sample had an agent installing a grant, which would fit repairs without end (N623). |
| [The outside check](outside-check.md), once more | Agents on the switches, restores and the conversion showed nothing. **Both plants with passive switches did**; see below. |

Those three seeds were [traced later](rare-seeds.md#the-campaigns-after-08ddaa71).

The seeds' checks excused 11,127 cycles of a source that could not confirm its order, 73 frames of a former camera, and 28 results behind a slower spec.
They judged the frames of 222 runs only until plant time was bent.

On the passive plant, PLCs heard of frames twice or out of order in 25 of 59 judged cases (N890, N891), and 2 of 17,634 healthy cycles were missed outside any measured stall.
On the mixed one, all controllers were paused, and then a room. A PLC heard nothing of 14 frames, though `/v1/delivery` counted them as missed. That may be N1111. Neither it nor the two missed cycles are traced, and both are listed as N1251.

## Again, after the next fixes

CI then failed on [N1420](bugs/n1420-one-stall-ends-measure-host.md), and many of the bugs above were mended. The checks were repeated in a fresh clone of 19551240, which has the last change of code.

| Check | Result |
|---|---|
| `.ci/run`, `make demo`, `make demo-real` | All passed. |
| The long tests | All 109 passed under ASan and UBSan, and all 107 under TSan. They ran on f491d465, which lacks only N1371's fix in the product. |
| The outside check | Agents, the mixed plant, the restore and the conversion showed nothing. **On the passive plant, a PLC heard nothing of 1 frame in 25,025.** It was the last of a chain that was revoked in a change, behind a silent switch. That fits K11, but is not traced. |
| Decisions a second, alternately with 08ddaa71 (`bench --seed 9413 --part waits rate`) | 21,063; 24,804; 22,838 against 19,321; 24,009; 26,261. The first three of the six runs waited for their host's cores. The runs overlap, so a loss of up to 13%, as in the last pair, is not ruled out. |
| The median wait for `admitted` in those runs | 2.33; 1.98; 2.11 ms against 2.39; 2.54; 1.94 |
| 10,500 mixes from seed 160000001 | All ended. **9 broke a rule**, and none is traced. |

| Seed | Controllers | The check's message |
|---|---|---|
| 160001731 | 5 | a sink of hot1 never heard of frame 869535, sent at 911207 |
| 160002856 | 3 | hot0 has counted 233 cycles, and only 229 were due |
| 160004213 | 5 | c4 is revoked, though it comes before a request of c62, a request of c67, a request of c9 |
| 160005121 | 5 | the source of steady1 had instance 3530000 at 7081693, after 3530000 |
| 160005496 | 3 | a program on edge2 is blamed for frame 6257000 of c1, which it answered well |
| 160006543 | 5 | a sink of steady3 never heard of frame 2704000, sent at 2758722 |
| 160007502 | 3 | steady1 lost cycles on a healthy path: 3 between 3390000 and 3900000 |
| 160008941 | 5 | steady0 lost cycles on a healthy path: 2 between 2090000 and 2600000 |
| 160009396 | 3 | steady11 has counted 658 cycles, and only 657 were due |

| Excused in those seeds | Times |
|---|---|
| Cycles of a source that could not confirm its order | 24,847 |
| Runs whose frames were judged only until plant time was bent | 387 |
| A frame of a former camera that heard late | 151 |
| Results that waited for those of a slower spec | 56 |
| A late revocation beside room that opened while it was planned | 4 |
| A frame of a camera that was out of phase | 3 |
| An agent that got more datagrams than it could read | 2 |
| A revocation for room that another of the same round freed | 1 |

## What the checks cost

Under ASan a seed takes about 35 times as long. Sixty seeds with state took over 20 minutes on a busy machine, so the eight sets with the longest seeds now run 12 each there, with no list of what they must reach.
The release build runs all of them.

`check_ledger.py` now judges the pacers of each spec by themselves (855a08e7). A second reader, a model, agrees that the old rule was wrong for an open change. Nothing outside the product checks a pacer's rest across the switch.
