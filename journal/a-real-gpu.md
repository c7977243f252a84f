# A real GPU

**We have still run on no GPU.** We asked for an H200 three times in half an hour, and none could be started. Two later series of tries, of an hour and of an hour and a half, got none either.
So batch curves and their tails, what lanes on one GPU do to each other, and what pinning gains are not measured. "One GPU is one lane" follows from how CUDA shares a device.

All below uses a stage that sleeps for made-up times, with real agents and real frames on loopback.
The host had 32 cores and a load of 50 to 100. Agents, cameras, stages and the batcher had real-time priority.

## Cameras on one lane

`bench/gpu/run.py medium mix` steps each system down until 99.9% of each model's frames are on time for 20 s. A load that misses over 1% in a first 2 s is passed over.

| Model | Frame | Rate | Deadline | First frame, and each further one |
|---|---|---|---|---|
| Light | 262 kB | 100 Hz | 20 ms | 600, 45 us |
| Medium | 262 kB | 50 Hz | 30 ms | 1,300, 420 us |
| Heavy | 1.3 MB | 40 Hz | 50 ms | 2,200, 1,000 us |

The mix has two light cameras for each heavy one. Hollowmere declares the median and the hand-over plus a margin, picks its own phases, and shares the rest of the deadline among its hops.
`carry_mbps` is lifted, since the default would refuse most of these cameras. The batcher has random phases and one plain TCP hop.

| Three series | Batcher holds | Hollowmere holds | Admitted at 5%, and % missed | At 20% |
|---|---|---|---|---|
| Medium | 37; 33; 37 | None down to 8; 28; none down to 15, where our time ended | 35: 0.21; 0.44; 0.28 | 32: 0.40; 0.35; 0.79 |
| Mix, with the light model's misses | 39; 33; 36 | None down to 12, three times | 24: 0.88; 0.41; 0.23 | 15: 0.44; 0.16; 0.14 |

The batcher wins. The aims were 90% of its cameras with one model, and more than it in the mix. Both are missed, and the mix would be on a quiet host too, since the planner admits only 24.
An earlier series that we broke off had 37 for the batcher, and missed 0.89% with 35 cameras and 0.17% with 32.

I expected a larger margin to buy 99.9%. It did not: 8 medium cameras with a margin of 150% still missed 0.78%. Most misses were `late`, and not `overran`.
During the series, a bare real-time thread woke over 2 ms late 55 times in 240 s, over 4 ms late 27 times, and 16 ms late at worst. The hops' limits were about 3 to 7 ms.
So this host breaks the declared jitter. We did not match single misses to single pauses, and have no figure from a quiet host.
The batcher had the same host, but can spend the whole deadline on one pause.

My first mix gave the batcher 45 cameras. Its two models slept side by side, as if it had two GPUs. They now take turns. A real GPU with two streams probably lies between.

## The slow call

`bench/gpu/run.py slow-calls --seconds 10` runs four medium cameras with `wcet_us` 1,800 and 2 ms on each hop. In the slow case, one call in 50 takes 6 ms longer.

| Missed of 2,000 | Steady | Slow | Median latency |
|---|---|---|---|
| Hollowmere 0.4.0, on another day, with an earlier script | 2; 1 | 115; 114 | 10.3 ms |
| Hollowmere | 25; 3; 16 | 132; 116; 115 | 10.3 ms |
| The same, with the node's limit at 18 ms | 1; 0; 22 | 3; 3; 7 | 26.3 ms |
| Batcher | 0; 0; 0 | 0; 0; 0 | 2.0 ms |

Nothing has changed: a turn still cannot use time that nobody has booked ([N1210](bugs/n1210-slack-is-not-used.md)).

## Pinning, and one answer for a batch

| Option | Verdict |
|---|---|
| A public field with the input memory | The program would pin within its first turn, and would not hear of the new memory after an agent's restart. |
| The SDK calls CUDA | It would know one maker's driver. |
| A hook before `ready`, undone when the program leaves | Chosen. A forked child does not undo it. |
| One record that answers a whole batch | Not built. It changes the protocol for a gain that we could not weigh against a GPU's times. `send_batch` checks the number of rows and sends a record for each, so it is no faster than a loop. |

Whether CUDA pins our sealed, read-only mapping is not known. `examples/torch` goes on unpinned if the driver refuses.
Its test takes 10 s. Debian's PyTorch adds 163 packages and 632 MB to a test machine, and took 51 s to install with two thirds of them already fetched.

## To finish this

Commit b1249be2 has `bench/gpu/run.py --gpu curves lanes medium mix`, with MobileNetV3, ResNet-50 and a ResNet-50 FPN as CUDA graphs. None of its CUDA calls has run, so it was taken out of the tree.
