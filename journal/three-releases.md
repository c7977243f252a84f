# Releases side by side

The aim for 0.5.0 was that chains held, outages, waits and decisions a second stay within 5% of 0.4.0's, and that the loss of 40 nodes costs at most 110 ms.

We built each commit with `make`, and ran `hollowmere bench --seed 8377 -o json` on two commits alternately, three times each, with no warm-up.
The machine was a 32-core AMD EPYC virtual machine that ran nothing else. Semicolons separate the runs, in their order, and none is left out.
*Change* compares the medians. Outages come in steps of 10 ms.

## 0.5.0 against 0.4.0

Every run passed its checks, and none had a false alarm.

| | 0.4.0 (93046f2d) | 0.5.0 (5f9e4e4c) | Change |
|---|---|---|---|
| Chains held: tree, of 6,000 | 4,525; 4,493; 4,495 | 4,496; 4,512; 4,506 | +0.2% |
| Ring, of 1,500 | 1,160; 1,154; 1,151 | 1,159; 1,155; 1,149 | +0.1% |
| Daisy chain, of 1,500 | 1,156; 1,142; 1,153 | 1,151; 1,155; 1,145 | -0.2% |
| Outage p99, ms: a node | 80; 80; 80 | 80; 80; 80 | None |
| Eight and the leader | 120; 100; 100 | 110; 110; 100 | +10 ms |
| A switch | 130; 140; 140 | 130; 130; 130 | -10 ms |
| Forty nodes | 150; 140; 140 | 150; 140; 160 | +10 ms |
| Chains displaced by those four | 538; 521; 553 | 514; 536; 539 | |
| Revoked | 0; 0; 0 | 0; 0; 0 | |
| One client, to `admitted`, p50, ms | 1.71; 1.69; 1.53 | 2.02; 1.81; 1.87 | **+11%** |
| p99 | 3.05; 3.02; 2.59 | 3.79; 3.01; 3.18 | +5.3% |
| To `running`, p50 | 4.45; 4.61; 4.30 | 4.72; 4.24; 4.71 | +5.9% |
| p99 | 9.25; 8.88; 7.47 | 9.59; 8.00; 9.04 | +1.8% |
| That client's refusals | 0; 0; 0 | 0; 0; 0 | |
| Decisions a second, 512 clients | 36,566; 37,641; 40,362 | 26,457; 27,248; 26,644 | **-29%** |
| Their p99, ms | 32; 38; 33 | 52; 64; 55 | **+68%** |
| Puts admitted | 98,253; 101,091; 108,353 | 71,291; 73,890; 71,860 | |
| Refused | 3; 7; 10 | 7; 13; 0 | |

**The rate, its p99 and the median wait for `admitted` miss the aim of 5%.** In each, every run of 0.5.0 is worse than every run of 0.4.0.
[one-change](one-change.md#what-it-costs) says what the lower rate buys: confirmed retires and moves, and a log of effects. The longer wait has not been traced.

Two outages and two more waits are also over 5% by their medians. There the runs of the two releases overlap, so three runs cannot tell that from noise.
Chains held meet the aim. **Forty nodes miss the 110 ms**, and are no better than in 0.4.0.

## 0.5.0 against the baseline

This pair ran on a fresh machine of the same kind, so compare figures only within a table. Again every run passed its checks, with no false alarm.

| | [Baseline](baseline.md) (213c792) | 0.5.0 (5f9e4e4c) | Change |
|---|---|---|---|
| Chains held: tree, of 6,000 | 4,491; 4,491; 4,496 | 4,497; 4,497; 4,496 | +0.1% |
| Ring, of 1,500 | 1,131; 1,128; 1,129 | 1,149; 1,152; 1,158 | +2.0% |
| Daisy chain, of 1,500 | 1,129; 1,127; 1,131 | 1,152; 1,154; 1,154 | +2.2% |
| Outage p99, ms: a node | 80; 80; 80 | 80; 80; 80 | None |
| Eight and the leader | 210; 220; 210 | 120; 100; 110 | -100 ms |
| A switch | 120; 110; 110 | 130; 140; 130 | **+20 ms** |
| Forty nodes | 130; 120; 120 | 150; 170; 130 | **+30 ms** |
| Chains displaced by those four | 496; 518; 506 | 561; 546; 536 | |
| Revoked | 0; 0; 0 | 0; 0; 0 | |
| One client, to `admitted`, p50, ms | 1.78; 1.52; 1.48 | 1.76; 1.96; 1.87 | **+23%** |
| p99 | 3.08; 2.52; 2.52 | 3.01; 3.87; 3.22 | **+28%** |
| To `running`, p50 | 4.16; 3.65; 3.76 | 4.65; 4.25; 4.90 | **+24%** |
| p99 | 6.36; 6.20; 5.84 | 8.08; 7.99; 9.16 | **+30%** |
| That client's refusals | 0; 0; 0 | 0; 0; 0 | |
| Decisions a second, 512 clients | 36,473; 35,512; 39,215 | 27,534; 27,018; 27,295 | **-25%** |
| Their p99, ms | 40; 36; 32 | 62; 82; 84 | **+126%** |
| Puts admitted | 97,873; 95,114; 104,942 | 74,005; 73,189; 74,111 | |
| Refused | 3; 10; 5 | 3; 3; 5 | |

Losing the leader costs half of what it did, and the ring and the daisy chain hold 2% more.
**0.5.0 is slower than the baseline in its rate, in every wait, and after the loss of a switch or of 40 nodes.**
This workload has no batches, graphs or passive switches, so it does not show what those bring.

## 0.7.0 against 0.6.0 and the baseline

The aim for 0.7.0 was that the steelworks loses nothing. **It is level with 0.6.0, but for 0.3% fewer chains on the tree and a few more refusals. Both are slower than the baseline.**

Here the three commits took turns on one such machine, in the table's order, with `hollowmere bench --seed 9637`. Nothing was tuned to that seed. Every run passed its checks.
The host withheld 1.6; 4.5; 1.1 core-seconds from the two older commits together, and 0.8; 0.7; 0.5 from 0.7.0. That may flatter 0.7.0 in the second run.

| | Baseline (213c792) | 0.6.0 (4665c882) | 0.7.0 (a53588ee) | Change from 0.6.0 | From the baseline |
|---|---|---|---|---|---|
| Chains held: tree, of 6,000 | 4,487; 4,498; 4,490 | 4,524; 4,515; 4,526 | 4,514; 4,506; 4,512 | **-0.3%** | +0.5% |
| Ring, of 1,500 | 1,109; 1,116; 1,118 | 1,149; 1,150; 1,159 | 1,143; 1,147; 1,152 | -0.3% | +2.8% |
| Daisy chain, of 1,500 | 1,106; 1,121; 1,113 | 1,141; 1,134; 1,138 | 1,131; 1,147; 1,146 | +0.7% | +3.0% |
| Outage p99, ms: a node | 80; 70; 80 | 80; 80; 80 | 80; 80; 80 | None | None |
| Eight and the leader | 220; 210; 210 | 130; 130; 120 | 120; 120; 120 | -10 ms | -90 ms |
| A switch | 120; 120; 110 | 140; 140; 140 | 130; 130; 130 | -10 ms | **+10 ms** |
| Forty nodes | 120; 120; 130 | 150; 160; 140 | 160; 140; 150 | None | **+30 ms** |
| Revoked | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | | |
| Sound links suspected meanwhile | 0; 0; 0 | 0; 0; 0 | 0; 0; **53** | | |
| Chains displaced by false alarms | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | | |
| One client, to `admitted`, p50, ms | 1.53; 1.59; 1.73 | 2.09; 1.97; 1.91 | 1.94; 1.90; 1.88 | -3.7% | **+19%** |
| p99 | 2.67; 2.87; 2.80 | 3.71; 3.50; 3.33 | 3.19; 3.15; 3.20 | -8.9% | **+14%** |
| To `running`, p50 | 4.03; 4.42; 3.81 | 4.57; 5.29; 4.86 | 4.39; 5.07; 4.23 | -9.7% | +9.0% |
| p99 | 6.66; 6.85; 6.33 | 8.91; 9.57; 9.54 | 8.53; 10.11; 8.44 | -11% | **+28%** |
| Decisions a second, 512 clients | 34,957; 36,266; 36,917 | 25,785; 22,536; 25,091 | 25,373; 24,425; 24,467 | -2.5% | **-33%** |
| Their p99, ms | 34; 47; 33 | 58; 65; 66 | 61; 48; 59 | -9.3% | **+73%** |
| Refused | 0; 5; 3 | 0; 0; 4 | 9; 4; 5 | +5 | +2 |

A change is bold where every run of 0.7.0 is worse than every run of the other commit. None of the following has been traced.

- **The tree holds 12 chains fewer than in 0.6.0.** The nearest runs are one chain apart, and three runs of one commit have [differed by 37](where-the-time-goes.md#the-steelworks), so this may be noise.
- The ring, the rate and the refusals are also worse than 0.6.0's by their medians, but there the runs overlap or meet.
- **One run suspected 53 sound links,** which displaced no chain. No run of the older commits suspected any.
- **Forty nodes still miss the 110 ms.** What earlier releases lost against the baseline has not been won back.

### A plan on passive switches

After each run of 0.7.0, `bench/planner/deployed.py --seeds 9637 --variants shuffled` ran for each family, all six at once. Times are in milliseconds, and include refusals.
The mean and the p99 are each the median of three runs. No run was more than a fifth from it.

| Family | Held: agent switches; deployed; shuffled | Mean and p99 with agent switches | Deployed | Deployed and shuffled |
|---|---|---|---|---|
| `halls` | 1,452; 1,456; 1,456 | 0.25; 1.7 | 0.62; 2.9 | 0.62; 3.0 |
| `campus` | 2,891; 2,927; 2,930 | 0.15; 0.81 | 0.23; 0.60 | 0.24; 0.62 |
| `rooms` | 1,274; 1,271; 1,274 | 0.23; 1.6 | 0.83; 7.4 | 0.76; 5.1 |
| `rings` | 1,334; 1,360; 1,360 | 0.48; 11 | 0.42; 1.8 | 0.38; 1.5 |
| `conveyors` | 1,230; 1,072; 1,027 | 1.6; 14 | 0.74; 5.4 | 0.76; 6.1 |
| Steelworks | 1,600; 1,600; 1,600 | 0.02; 0.06 | 0.20; 0.53 | 0.20; 0.55 |

[The manual's figures](../docs/figures.md) are those of 0.7.0 in these two tables.
