# The last checks of 0.5.0

All of these ran on the product's code of 5f9e4e4c, after its last fix, in a fresh clone. Most shared 32 cores with each other, at a load of about 55.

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

## What the checks cost

Under ASan a seed takes about 35 times as long. Sixty seeds with state took over 20 minutes on a busy machine, so the eight sets with the longest seeds now run 12 each there, with no list of what they must reach.
The release build runs all of them.

`check_ledger.py` now judges the pacers of each spec by themselves (855a08e7). A second reader, a model, agrees that the old rule was wrong for an open change. Nothing outside the product checks a pacer's rest across the switch.
