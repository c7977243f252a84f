# What the fixes of 0.4.0 cost

`hollowmere bench --seed 8377` on a 32-core AMD EPYC virtual machine, alternately, at eab1138 (0.3.0) and a8073a1a. Every run passed its checks and revoked nothing.
The host kept the processors waiting for 20 to 82 s in a run of 52 s, and five of the six runs had false alarms. So only large differences would show.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| The host's waits, s | 60; 37; 82 | 46; 65; 20 |
| Chains held: tree | 4,495; 4,510; 4,504 | 4,499; 4,514; 4,503 |
| Ring | 1,153; 1,153; 1,153 | 1,147; 1,164; 1,159 |
| Daisy chain | 1,155; 1,155; 1,146 | 1,143; 1,158; 1,151 |
| Outage p99, ms: a node | 210; 90; 90 | 110; 200; 10 |
| Eight and the leader | 160; 110; 110 | 170; 140; 100 |
| A switch | 150; 130; 270 | 160; 160; 140 |
| Forty nodes | 160; 140; 180 | 160; 170; 150 |
| Chains displaced by false alarms | 208; 0; 359 | 3; 140; 4 |
| p99 to `admitted`, ms | 2.9; 6.6; 3.1 | 3.5; 4.2; 2.9 |
| The same during the failures | 5; 9; 121 | 205; 64; 210 |
| Decisions a second, 512 clients | 26,870; 35,584; 34,040 | 31,962; 22,870; 35,079 |

Only one row has moved by more than its spread, and that barely. During a failure more puts wait, since they may no longer take room while an alarm lasts. The longest wait
is about 250 ms in both. The outage of 10 ms is as `bench` reported it, and was not traced. The other costs are in each bug's own page.

## With the later fixes

The same, at eab1138 and 1abeaa0f. Every run passed its checks and revoked nothing. The host happened to keep the later build waiting much longer, so this cannot tell the two apart.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| The host's waits, s | 1; 9; 23 | 65; 92; 14 |
| Chains held: tree | 4,477; 4,483; 4,519 | 4,504; 4,490; 4,512 |
| Outage p99, ms: a switch | 150; 140; 140 | 170; 140; 150 |
| Forty nodes | 150; 160; 160 | 150; 580; 170 |
| Chains displaced by false alarms | 0; 0; 0 | 0; 815; 0 |
| p99 to `admitted`, ms | 3.5; 5.0; 4.2 | 2.7; 14.2; 5.0 |
| The same during the failures | 5; 13; 8 | 31; 247; 12 |
| Decisions a second, 512 clients | 40,760; 32,517; 31,826 | 25,440; 30,818; 29,149 |

All three rates are below 0.3.0's, also that of the quiet run, and the median by 10%. That may be a real cost. The 815 false displacements came in the run with the longest waits, and were not traced.

## On a quiet host

The commands of [Figures](../docs/figures.md), alternately at eab1138 and 61fe3286. The first pair of runs met a busy host, and the other two a quiet one. All of `bench`'s checks passed.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| The host's waits, s, in a run of 105 s | 148; 1; 1 | 131; 1; 1 |
| Chains held: tree | 4,526; 4,554; 4,525 | 4,530; 4,532; 4,534 |
| Outage p99, ms: a node | 80; 80; 70 | 80; 80; 80 |
| Eight and the leader | 110; 100; 120 | 110; 100; 110 |
| A switch | 140; 140; 140 | 140; 130; 130 |
| Forty nodes | 160; 140; 150 | 150; 140; 140 |
| False alarms in those storms | 0; 0; 0 | 0; 0; 0 |
| p99 to `admitted`, ms | 3.3; 2.7; 2.7 | 15.8; 2.6; 2.7 |
| Decisions a second, 512 clients | 38,133; 40,930; 42,486 | 37,271; 39,689; 40,113 |
| With 2,048 clients | 35,176; 47,180; 47,894 | 41,826; 43,391; 43,607 |
| The site's burst: p99 to `admitted`, ms | 14,033; 41; 39 | 119; 74; 67 |
| Chains that false alarms displaced in it | 2,510; 0; 0 | 0; 0; 0 |

So the fixes cost 2 to 6% of the rate with 512 clients, and 8 to 9% with 2,048. The burst's p99 rose by about 30 ms. We did not look for which fix that is.
Chains held, outages and one client's waits have not moved. The collapse of 0.3.0's first burst is K2. It was one run, so it does not show that 0.4.0 is free of that.
