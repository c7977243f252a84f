# The check of rings and triggers from outside

An independent tester, which is a model and wrote none of the code, recorded what clients and programs sent and got back while parts failed.
It held the records against [the promises](../docs/promises.md), [programs](../docs/programs.md) and [triggers](../docs/triggers.md).
No result had wrong bytes, a wrong tag or a wrong recipe, and no word was told twice. It made five finds, and one of them told a PLC out of order.

## Method

The commit was 2ea1477c. The plant was a ring of three passive switches with three servers and three controllers, on loopback, with default settings and no TLS.
Each camera and PLC had two hosts, but for the PLC of the chain with state, which may have only one.

There were eight periodic chains and four triggered ones. Three had `deliver_at_us`, one had state, two were protected, and two had bursts. Frames had up to 400 kB.
Programs in Python and C served them through rings, most in groups. Each frame named its chain, its instance or tag, and its recipe, and the rest of its bytes followed from those.
Both hosts of a triggered camera pushed every part. Every program logged each turn, push and word on one clock, and a client read the status and `delivery` five times a second.
The programs and their checker are not in this repository.

The machine's load was 35 to 85 on 32 cores. A first record with programs at normal priority had stalls of 67 ms and hundreds of overruns, and is in no count.
In all others the programs ran under `chrt -f 10`, and a probe at that priority saw no stall of over 25 ms.

## Records

Seven records of 60 to 80 s had 236 faults and changes: 46 kills and pauses of agents, 76 of programs, 33 of one or all controllers, 11 drains, 11 added devices and 59 rounds of new specs.
The tester's own mistakes kept the chain with state out of three records.

| Promise | Checked | Violations |
|---|---|---|
| A confirmed chain stays, and its status never goes back | 306 accepted puts, 2,418 lists | 0, and none was revoked |
| No overbooking | The last ledger of each record, by `verify` | 0 |
| One turn in each period | 61,762 turns | None was doubled |
| One word, once and in order | 75,571 words, 234 changes of a PLC's host | None was doubled. One was out of order (N2580). Ten times parts had no word after a short pause, or a cycle's came too late (N2584, N2580). |
| The right bytes, tag, recipe and trigger time, and no old spec after a new one | 74,929 results, 13,980 pushes | 0 |
| A state goes on from the last result | 1,619 results | 0 |
| No word before `deliver_at_us` | 20,160 words | No result, and 8 causes (N2582) |
| A late result is a miss, and counts never fall | Each result against its deadline; `on_time` against what periodic sinks heard | 0 |
| Two seconds | Each gap between two results | None was over 2.4 s, which allows for a deadline |
| Drains, new specs, added devices and faults of controllers lose nothing | All words near only those | No periodic cycle. Two parts (N2581, N2583), and one more that both hosts refused, which was not traced. |

Cycles had no word 96 times while a sink or an agent was dead, or an agent was paused for 0.4 s or more. The manual allows that.
About 65 specs with bad or extreme `trigger`, `recipes` and `deliver_at_us` each got an answer within 10 ms, and each refusal was clear. So were those of bad pushes.
Three floods of 6,000 pushes cost six other chains no cycle.

## Finds

| | What happens | How often | Again on 4213702c |
|---|---|---|---|
| N2580 | A PLC's host pauses for 0.12 s, which is a false alarm, and is then a few milliseconds late. The next host tells a cause, and the first then tells an earlier, held result. `hm_may_act` allows it. | 8 words in 36 pauses with hiccups. None without `deliver_at_us`, in 36, or on the commit before these designs, in 12. | 0 in 12 pauses, against 5 before |
| N2581 | A drain moves a triggered camera, and a part that the new host takes is told as `no_grant` or `late`. It takes no fault. | 50 of 5,709 parts in 30 drains, and 3 lost their tags. Periodic chains beside them lost none. | 0 of 3,247 parts in 15 drains |
| N2582 | After a false alarm or a quick restart of an agent, causes come up to 141 ms before `deliver_at_us`. | 72 words in 96 pauses | 0 in 12 pauses, against 6 before |
| N2583 | A part within the rate is told as `late` at a new spec, or in the first burst after admission. | 1 in 360 new specs of triggered chains, and once in a record | 0 in 180, which is too few to tell. No first burst lost a part. |
| N2584 | An agent pauses for 0.12 to 0.2 s. A part that `push` took gets no word, though its PLC keeps its host. After longer pauses, `skipped` can count such a part seconds later, where nothing is missing, and `push` can return true on both hosts. | 11 times in 5 short pauses under 9 chains | Still there: 15 times |

N2580 to N2583 were mended before 4213702c. There the tester repeated each scene once, but no whole record.

Two things are no broken promise, but surprised the tester. While a chain is tried or moved, its frames keep to their booked times, so held results came up to 146 ms after `deliver_at_us`.
And a hold of 280 ms with a deadline of 300 ms ended at 274 ms, for the hosted PLC's stretch. The manual says that, but the put does not.

## Not covered

- Real switches and machines, TLS, cut links, failed switches, restores and wrong clocks.
- Graphs, batches, standbys, timed changes and cancels. The gap of protected chains was not judged.
- Programs with the SDK of 0.6.0, `hm_push`, the GigE source and the OPC UA sink.
- The booking of processor time at its limit, and repairs of crowds: twelve chains reach neither.
- The count of frames that were saved late, and `delivery` of triggered chains.
