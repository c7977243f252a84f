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

`examples/batches/demo.py`: one core, 20 frames a second, `wcet_us` the longest of 40 runs plus 25%, 10 s of results, each checked.

| The machine | Frame by frame | In batches |
|---|---|---|
| Load 80 on 32 cores; the model at an ordinary priority | 14 cameras, 2,774 of 2,800 on time | 41 cameras, 7,337 of 8,200 |
