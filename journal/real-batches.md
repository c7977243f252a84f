# Handing a batch to a real program

**The problem.** The ledger books several chains' frames as one job. A program must get them in one turn, and programs built for single frames must go on working.

| Option | Why not |
|---|---|
| One record with all frames | 64 frames with 40 named inputs each are 700 kB. It needs a second kind of answer too, and old programs need another path. |
| A timer in the SDK that gathers frames | That is what model servers do, and it promises nothing. |
| **Ordinary turns in a row, each saying how many follow** | Chosen. |

An old program reads them one by one, and never knows. Each frame keeps its own answer and its own time limit, so "a failed frame harms no other" needed no code.
Names lie in the read-only shared memory, where a C program can point at them, so a record grew by only 16 bytes. Old programs get it without those.

The carrier starts a batch when no further task is due, and not when it is full: it waits for no frame, and needs no count of who is seated.

## Fitting the list

A size that was not measured gets the time of the next that was. A line through the points would be wrong: OpenCV's times rise in steps of four (below), and so do a GPU's.

## A network on which batches gain

Medians in ms on one core of a busy virtual machine, OpenCV 4.6, by the thread's own clock.

| Way | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Dense layers, 9.4 million weights, frames as the batch dimension | 1.0 | 1.9 | 3.3 | 6.7 | 13.4 |
| `cv2.gemm`, 8.4 million | 2.2 | 4.3 | 8.7 | 17.4 | 34.3 |
| 1×1 convolution, 5.6 million, frames side by side | 4.1 | 4.4 | 1.8 | 2.2 | 4.0 |
| The example, 12 million: dense for one frame, and otherwise the convolution, padded to four | 1.4 | 3.7 | 3.7 | 5.2 | |

**Wrong guess:** that any network gains from a batch. OpenCV's dense layer runs frame after frame, and gains almost nothing. Its convolution reuses weights, but is slow unless
the width is a multiple of four, and a change of shape costs up to 40 ms. Comparing the convolution with itself would have shown a gain of 15, which no user would get.
So the example's single frames take the quickest way that we found, and the gain in median time is 2.2.

## By the wall clock

`examples/batches/demo.py`: one core, 20 frames a second, `wcet_us` the longest of 40 runs plus a margin, 10 s of results, each checked. The machine has 32 cores.

| Load, margin and priority | Frame by frame | In batches |
|---|---|---|
| 80, 25%, ordinary | 14 cameras, 2,774 of 2,800 on time | 41 cameras, 7,337 of 8,200 |
| 48, 25%, nice -20 | 11, 2,070 of 2,200 | 32, 3,088 of 6,400 |
| 35, 25%, nice -20 | 15, 2,934 of 3,000 | 40, 6,109 of 8,000 |
| 92 to 96, 100%, nice -20, three runs | 7, 6, 5: 84%, 99.6%, 99.8% | 24, 17, 16: 11%, 69%, 70% |
| 67 to 91, 100%, real-time, three runs | 6, 5, 4: all | 16, 16, 12: 99.25%, all, all |

Three things were wrong in the first rows.

- A margin of 25% was no bound. In the cluster a batch of eight had a median of 8.2 ms, where the longest in a tight loop was 7.5 ms.
- Niceness counts only within a session's own scheduling group, so it did nothing against the machine's other work.
- On a lane that is booked to 98%, a turn that starts too late to finish makes the next one late too. A turn that has waited for its process is now dropped if the shorter of
  the last two run times no longer fits. In a test, a stage that needs 11 ms in every 10 then keeps at least 85% of its frames. Dropping by the declared time instead would
  lose frames that a generous `wcet_us` lets through today.

The demo's ratio of 2.7 to 3.2 is above the 2.2 of the medians, because the neighbours' memory traffic slows a single frame most.
