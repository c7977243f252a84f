# What the fixes of 0.6.0 cost

`hollowmere bench --seed 8377` ran on 6eda2839 (0.5.0) and on 9442e88c alternately, three times each, on an idle 32-core AMD EPYC virtual machine. All of its checks passed in every run.
The few fixes after 9442e88c were not measured.

| Figure | 0.5.0 | With the fixes |
|---|---|---|
| Chains held, tree | 4,506; 4,527; 4,478 | 4,507; 4,488; 4,500 |
| Chains held, ring | 1,148; 1,160; 1,151 | 1,157; 1,150; 1,148 |
| Chains held, line | 1,159; 1,152; 1,146 | 1,160; 1,155; 1,155 |
| Outage p99 in ms, one node | 80; 0; 80 | 80; 80; 80 |
| Eight nodes and the leader | 110; 110; 100 | 110; 110; 120 |
| A switch | 140; 140; 140 | 150; 140; 140 |
| Forty nodes | 150; 140; 140 | 150; 160; 160 |
| Median wait for `admitted`, ms | 1.99; 2.13; 2.09 | 1.94; 2.26; 1.94 |
| Median wait for `running`, ms | 4.55; 5.03; 5.65 | 5.58; 4.90; 4.65 |
| Decisions a second | 22,415; 25,143; 24,044 | 21,339; 22,612; 22,378 |
| Their p99, ms | 56; 54; 60 | 61; 63; 62 |

The median rate of decisions fell by 7%, and it was lower in each pair. The outage after forty nodes is about 20 ms longer. The other figures overlap. Nothing was done to win these back.

The benchmark has no real frames, no state and no passive switches, where most fixes lie. Their costs are in the bugs' own files, and many of those are reasoned and not measured.
