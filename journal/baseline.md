# The baseline

The first whole version is the commit tagged `baseline`, `213c792`. Later versions are measured against it with
`hollowmere bench`, whose command line and workloads stay as they were there.

These figures are one run each, on a 32-core AMD EPYC virtual machine that was **also compiling** (load average 19 to 25).
They are what we knew when we tagged it. The timings are far worse than the same commit gives on a quiet machine;
[the first figures](first-figures.md) has those, taken alternately with the present version.

| `hollowmere bench`, seed 1, all checks passed | |
|---|---|
| Chains held: tree of 400 edge nodes, ring and line of 100 | 4,516; 1,151; 1,163 |
| Outage p99: one edge node; 8 nodes and the leader; a switch; 40 nodes | 90; 240; 150; 170 ms |
| Displaced, re-placed, revoked in those four | 586, 586, 0 |
| False alarms meanwhile | 7 links, 116 chains |
| One client, to `admitted`, p50 and p99 | 4.3 and 11.1 ms |
| Decisions a second from 512 clients | 12,620 |

| `hollowmere schedule` on the reference workloads, seed 1 | |
|---|---|
| `changeover` | 3,323 of 3,323 puts; a separate implementation of the model finds no fault; 12.3 µs a plan, p99 45 µs |
| `fill-compute`, before the 30th refusal | 4,530 of 4,646 |
| `fill-links`, before the 30th refusal | 1,178 of 1,178 |
| `streams-full` | 5,516 of 6,000 |

`simulate` on the `changeover` ledger, 100,000 cycles: 99.9917% on time, the worst chain 99.981%, in 5.4 s.

On a live cluster with 524 agent processes, `replay` of `changeover` left three byte-identical replicas that passed
the same check, and its 153 moved chains missed no cycle but from jitter. The ledger was the same after `kill -9` of the leader, and
all 2,979 chains ran on the same grants after `down` and `up`.

Known faults at the tag: on a busy host, stalls were taken for failures (684 false displacements in a minute at load 60),
and on two shared cores those second grants filled the plant, so that real faults then revoked 358 chains. On `site`, 158
of 75,000 chains stayed `admitted` for more than 15 s. Refusals on `fill-links` blamed an edge node when the backbone was
short.

## 0.3.0 against 0.2.0

`hollowmere bench --seed 8191` on an idle 32-core AMD EPYC, alternately, at ba0a33d and 796ca03. Every run passed its checks and revoked nothing. The host held up 0.2.0's first run.
The baseline itself was not run again.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Chains held: tree | 4,554; 4,545; 4,542 | 4,563; 4,559; 4,531 |
| Ring | 1,165; 1,165; 1,168 | 1,169; 1,166; 1,169 |
| Daisy chain | 1,161; 1,170; 1,172 | 1,156; 1,162; 1,165 |
| Outage p99, ms: a node | 80; 80; 80 | 80; 80; 70 |
| Eight and the leader | 110; 110; 100 | 110; 90; 100 |
| A switch | 140; 130; 140 | 130; 130; 140 |
| Forty nodes | 160; 140; 150 | 130; 160; 150 |
| p99 to `admitted`, ms | 5.9; 3.5; 3.2 | 2.6; 2.7; 3.5 |
| Decisions a second, 512 clients | 34,877; 43,841; 41,218 | 37,178; 39,552; 36,294 |
| Their p99, ms | 101; 83; 84 | 38; 29; 34 |

The rate is about a tenth lower, and its tail less than half as long.
