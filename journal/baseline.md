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

`hollowmere bench --seed 8377` on an idle 32-core AMD EPYC, alternately, at c9e11ba and 796ca03. Every run passed its checks and revoked nothing.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Chains held: tree | 4,501; 4,508; 4,508 | 4,490; 4,491; 4,512 |
| Ring | 1,151; 1,157; 1,156 | 1,157; 1,165; 1,161 |
| Daisy chain | 1,156; 1,148; 1,160 | 1,159; 1,145; 1,152 |
| Outage p99, ms: a node | 80; 80; 80 | 80; 80; 80 |
| Eight and the leader | 100; 110; 110 | 110; 110; 110 |
| A switch | 130; 150; 150 | 140; 130; 130 |
| Forty nodes | 160; 170; 150 | 150; 150; 150 |
| p99 to `admitted`, ms | 5.7; 4.3; 5.6 | 3.3; 3.1; 3.2 |
| Decisions a second, 512 clients | 39,026; 38,234; 41,314 | 35,081; 34,768; 35,341 |
| Their p99, ms | 48; 47; 43 | 36; 37; 36 |

The rate is a tenth lower, and the tails are shorter. Four points of that tenth are [the deleted threads](threads-and-tricks.md#all-deletions-together), and the rest has not been put down to anything.
An earlier pair, at ba0a33d with seed 8191, had 34,877; 43,841; 41,218 decisions against 37,178; 39,552; 36,294.

## 0.3.0 against the baseline

The same with `--seed 8293`, at c9e11ba and 213c792, on another machine of that kind. So its figures cannot be held against the table above.

| | Baseline | 0.3.0 |
|---|---|---|
| Chains held: tree | 4,536; 4,529; 4,513 | 4,562; 4,548; 4,544 |
| Ring | 1,139; 1,136; 1,129 | 1,153; 1,155; 1,167 |
| Daisy chain | 1,126; 1,137; 1,128 | 1,155; 1,163; 1,158 |
| Outage p99, ms: a node | 80; 70; 70 | 80; 80; 70 |
| Eight and the leader | 220; 220; 230 | 110; 110; 110 |
| A switch | 110; 110; 120 | 130; 130; 140 |
| Forty nodes | 100; 120; 130 | 150; 140; 150 |
| p99 to `admitted`, ms | 2.7; 2.6; 3.4 | 2.7; 3.4; 2.8 |
| Decisions a second, 512 clients | 33,188; 34,211; 33,731 | 40,975; 36,597; 42,385 |
| Their p99, ms | 67; 38; 35 | 36; 31; 26 |

Losing the leader costs half of what it did. A switch and forty nodes cost 20 to 30 ms more, as they did in 0.2.0. This workload has no batches, which are where more chains come from.
