# N2593: one node's outage grew from 80 to 140 ms

**It showed** in `hollowmere bench --seed 8377 --part outage` on an idle machine: 130; 140; 140 ms at p99 on c4b144aa, and 80; 80; 80 on 760662f7. The three later faults of the same runs took no longer than before.

**Cause.** That fault is the first after the load. If any calm agent stalled for 15 ms, the leader [waited 100 ms instead of 44](../a-stall-warns-of-others.md) for all, during the next 5 s. The difference of 56 ms fits.

**What failed.** We ran the program alternately with one that never warns (`kLeastSurprise` at 15 s). The host withheld 100 to 570 processor seconds in each run of 30 s, so that shows nothing about a quiet one: the outage was 320; 310; 600 ms with the warning, and 310; 600; 360 without.
Both failed the check `on_time` in the noisiest runs. One run without the warning displaced 25 healthy chains, and none with it displaced any.

**Traced.** A log of the agents' late ticks on eight cores had over a hundred of 10 to 46 ms in the 0.45 s of the start and the load, and then none for 1.5 s. The fault came after 1.8 s.

**Fix.** The warning lasts for 0.5 s more than the surprises have gone on. The outage is then 80; 80; 80 ms on an idle machine. Test: `Verdicts.N2305*`.
