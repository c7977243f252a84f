# False alarms and outages, beside 0.3.0

The fixes judge links more sharply, which must not condemn healthy ones. The whole steelworks did not fit the four cores that were free, so this is a fifth of it.

**Method.** `hollowmere generate w --edge-nodes 80 --seconds 600`, then `up` with its defaults and `replay`. Release 0.3.0 and this one ran at the same time on the same four cores,
so both met the same stalls. Builds at idle priority and short tests shared those cores, and the machine's other cores were overloaded. Each figure is from one run.

| Ten minutes, 600 to 743 chains | 0.3.0 | With the fixes |
|---|---|---|
| False alarms | 0 | 0 |
| Verdicts other than `healthy` | 0 | 0 |
| Cycles | 41,025,982 | 41,025,086 |
| Missed, all from jitter | 3,364 | 3,329 |

That build had every change to the judging of links up to [N174](bugs/n174-reported-dropouts.md), and not yet the fixes of repairs. The outages are of a later one that had those too, with `--storm` for a minute.

| Longest outage, ms | 0.3.0 | With the fixes |
|---|---|---|
| An edge node | 80 | 90 |
| 8 nodes and the leader | 120 | 130 |
| A switch | 180 | 160 |
| 20 nodes | 150 | 140 |

Neither had a false alarm there, revoked a chain, or lost a cycle on a healthy path.

**What this does not show.** With no false alarm on either side, it says only that the new rules add none at this load. All links were on loopback, and carried simulated frames.
