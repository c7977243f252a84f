# The last check of 0.7.0 from outside

An independent tester, which is a model and wrote none of the code, recorded what clients and programs sent and got back while parts failed.
It held the records against [the promises](../docs/promises.md) and the manual, first while the last changes landed, and then once more on 12a7875b, after the last of them.

No payload was wrong, no chain vanished, and no word went missing untold. It made seven finds, of which one is partly mended. Two matter: after one restore a sink heard of 19 parts twice (N3025), and chains can be revoked although a `degraded` way is left (N3026).

## Method

The plant and the programs were those of [the check before](outside-check-of-defaults-and-parts.md): a ring of three passive switches, three servers, three controllers, hosted cameras and PLCs, and real frames of up to 400 kB.
No jitter or clock error was declared, and no limit was lifted. "Before" is ca5eda56. The programs and their checker are not in this repository.

Each cluster had a network namespace of its own, in which `nft` dropped packets. Switches and cables failed through the agents' [fault sockets](../docs/internals/agents.md#simulated-faults), which also made links late.
The machine's load was 70 to 115 on 32 cores. Programs ran under `chrt -f 10`, and a witness on each core logged every stall of over 7 ms. The longest took about 100 ms.

## The last record

Nine clusters ran for 270 s each, with new seeds, and three of them with TLS. Each had 15 to 18 chains: periodic, triggered, protected, with state or `deliver_at_us`, or graphs and batches. One had links that were 2 ms later than declared.

| Faults and changes, 698 in all | Count |
|---|---|
| Pauses, kills and stops of agents | 97 |
| Of programs | 28 |
| Of one or all controllers | 69 |
| Failed passive switches, trunks and servers' cables | 89 |
| Frames and keep-alives dropped or lossy | 95 |
| The management network cut, or its datagrams or streams dropped | 30 |
| Power cycles of everything; restores | 16; 12 |
| Drains, rounds of new specs and changes of the plant | 262 |

| Promise | Checked | Verdict |
|---|---|---|
| 1. Admitted is saved | 476 accepted puts | Held. No chain vanished, also in power cycles. |
| 2. No overbooking | 404 ledgers, by `verify` and `check_ledger.py` | `verify` passed all. The checker refused nine (N3024). |
| 3. One order | 9,320 lists and 30,030 events. Watchers got 410 at each restore. | Held |
| 5. On time; drains, new specs and faults of controllers lose nothing | 119,092 words of two clusters that had only those | 24 misses, of which 23 fell on stalls of 30 ms or more, as did 19 parts that both hosts refused. One part was lost when its new spec met a drain, and is not traced. |
| 6. Two seconds | 2,003 times that a chain was `displaced` | At most 1.72 s |
| 6. The same for hundreds, by priority | 600 attached chains that nearly filled the lanes. In four failures, 165 to 345 were on the path. | Revoked by 1.06 s, or running by 1.97 s. A lower priority ran only if no higher one was revoked for room. All with `readmit` came back, and no other. One chain off the failed path got another grant, which is not traced. |
| A chain takes a `degraded` link before it is revoked | The condition of the link that a revocation names | **Broken** in 24 of 166 revocations (N3026) |
| 7. Protected | 208 failures of a stage's server, against `gap_us` | 203 held. Five passed it, in two failures with stalls of 49 and 99 ms. |
| 8. Once and in order | 352,581 turns, 181,429 parts, 588,913 words, and 1,656 changes of a PLC's host | **Broken** once, after a restore (N3025). Otherwise held. |
| 8. If words are lost, the next one says so | 19,858 cycles and 2,452 parts with no word, mostly while their chain or agent was down | Held. `skipped` counted 336, and the others lay before a `may_have_skipped`. N2800 is gone. |
| 8. The right bytes, tag, recipe, state and inputs; late is a miss; counts never fall | 577,148 results, of which 55,228 were of graphs and of chains that share batches | Held |
| No word before `deliver_at_us` | 161,894 words | Held. An earlier record had N3021. |

Seven parts' `taken_us`, here and earlier, differed by up to 4 ms between two hosts just after an agent had started. The plant declared no clock error, so that is no find.

## What was new

These ran on commits from d92aaa96 on.

| Tried | Result |
|---|---|
| Drains, new specs and dead servers with links 2 ms later than declared | Before the mend of N2764, one record had 104 misses near drains and new specs, and a chain gave no result for 7.5 s. The same seed then had one such miss. Half or more of all new specs are refused there, as `path_unhealthy`. |
| About 60 odd and bad specs with `pool` | Each got a sound answer or a clear error within 16 ms. |
| 200 independent cameras on four seats | 2,000 of 2,000 were on time. When they fired together, `status` said `beyond_pool`. |
| That pool through six drains | All 5,200 parts were told, two as `no_grant`. Beside the last record's load, 39 missed, 7 were refused by both hosts and 20 had no word. That script has no witness and did not read `skipped`, so it proves nothing either way. |
| `assign --hosts 3` on a campus of 100 servers | It wrote the same bytes as before, twice, and for its own result. Both checkers passed the ledger. |
| Changeovers of over 1,000 simulated chains on the hosted campus, while controllers failed | 4,021 confirmed puts were kept, three controllers gave one order, and nine ledgers passed. |

**Control loops.** One server on four cores got as many loops as it would admit, at 100 Hz with a deadline of 20 ms. Their programs had the ordinary priority. Each run counted 15 s.

| Programs | Admitted | On time | Beside it |
|---|---|---|---|
| C, on c6c1cde1 | 104 | 99.99% | No stall |
| Python, likewise | 145 | 99.2% | 47 stalls of 7 ms or more on its cores |
| C, in three runs on 12a7875b | 153; 113; 160 | 68%; 98.2%; 99.7% | See below |
| Python, likewise | 154; 163; 151 | 44%; 64%; 96% | |

These do not judge promise 5. In the last runs the cores were meant to be free, and were not: in the second they were almost never idle, and in the third a build and simulations were seen on them.
They do show that the number admitted varies by half between starts on one machine, and that programs at the ordinary priority need cores of their own.

## Finds

| | What happens | How often | Before |
|---|---|---|---|
| N3025, [since mended](bugs/n3025-parts-told-twice-after-a-restore.md) | A restore undoes a drain that had moved a triggered chain's PLC, but not its camera. The former host then tells the last 2 s of parts as `lost`, of which the other host had told 19 as good. The first of those words has `may_have_skipped`. | Once. Ten such restores with 27 chains did not repeat it. | Not seen in ten |
| N3026 | All links of the ring are `degraded`, after loss and short outages or for being late. A trunk is cut, and chains are revoked for a link that is only `degraded` and carries other chains. `readmit` brings them back only when a way is `healthy`, which took up to 87 s. | 24 chains in three records, once 13 of 18. With loss alone, 12 cuts revoked none. | It happens too. |
| N3020 | A device changes its host within about a second of a restore, by a drain or by healing. It is not served for up to 0.4 s, though every agent is heard. | Every time. After 1.5 s, never. | The same |
| N3021 | Three held results came up to 110 ms before `deliver_at_us`, as a restore took their PLC back to a host that had just restarted. | Once. 15 further restores did not repeat it. | Not seen in five |
| N3022 | `apply` of a pool with fewer seats leaves the old ones running, and a partly refused one leaves seats that disagree. With a seat retired, `status` says `Healthy`, and `explain` keeps a bound that needs all seats. | Every time | No pools |
| N3023 | On links that are later than declared, a planned move of a triggered chain can set `may_have_skipped` with nothing missing. | 9 in 86 changes of host | 18 in 77, with 7 parts missing |
| N3024 | `check_ledger.py` refuses a ledger that `verify` accepts. In the first that was seen, a displaced grant and its successor had a long and a short run on the camera's pacer, with the same start, rate and links. That is a second form of [N2805](bugs/n2805-a-fallback-that-drains.md). | 9 of 404. With the checker of c4e626a1 one is left, in which a graph's repair gives a camera another host. | Not tried |

## Not tried

- Real switches and machines, lost disks, wrong clocks, five controllers, and a restore on fresh machines.
- Promise 4 beyond faults of controllers, promise 9, and promise 10 beyond one atomic changeover. Timed changes and cancels.
- Whether ports overflow. A failed switch here only silences its links at the agents.
- Zones, a lost room, real frames on the campus, the GigE source, the OPC UA sink, and programs with the SDK of 0.6.0.

## Afterwards

N3025 and the revocations of N3026 were mended after this record, each with a test that fails without its mend. Somebody who wrote neither then ran the same programs on 934e71d4, on an idle machine: five clusters for 140 s each, with new seeds and 157,946 words. No payload was wrong, and no part was told twice.

It showed two new faults, once each, which are open as N3062 and have no test:

- A cut of 60 ms in a server's cable left a camera's two hosts taking turns within a burst of three parts. The sink heard `no_grant` for the third, then the first one's result, and nothing of the second. Both words had `may_have_skipped`.
- As a host's agent was killed, both hosts' `push` took one part. The sink was not told of it twice.

Its other remarks were of kinds that the record above has too, and were not traced one by one.
