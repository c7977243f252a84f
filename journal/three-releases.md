# Three releases side by side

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

[The manual's figures](../docs/figures.md) are the three runs of the first table.
