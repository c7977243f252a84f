# The check of defaults and parts from outside

An independent tester, which is a model and wrote none of the code, recorded what clients and programs sent and got back while parts failed.
It held the records against [the promises](../docs/promises.md), [programs](../docs/programs.md) and [triggers](../docs/triggers.md).
No result was wrong, doubled or out of order, and no part went missing untold. It made seven finds. Three are mended, and one of the others breaks promise 8.

## Method

The commits ran from 1fb226d2 to d0ede546. "Before" is the program before the work that follows 1bbe3330.
The plant and the programs were those of [the last check](outside-check-of-rings-and-triggers.md): three passive switches, three servers, three controllers, hosted cameras and PLCs, and real frames of up to 400 kB.
This time **no jitter and no clock error were declared.** Each cluster had a network namespace of its own, in which `nft` dropped packets.

Six records had 15 chains, periodic and triggered, with protection, a standby, state and `deliver_at_us`. Five had 18 triggered chains, with gaps of 20 to 100 ms and bursts of up to 3. Four of the eleven used TLS.
The programs and their checker are not in this repository.

The machine's load was 50 to 110 on 32 cores. Programs ran under `chrt -f 10`. A witness on each core, at that priority, logged every stall of over 7 ms. The longest took 100 ms.

## Records

The eleven records took 110 to 300 s each, and had 801 faults and changes. The last two ran on d0ede546.

| Faults and changes | Count |
|---|---|
| Pauses, kills and stops of agents | 287 |
| Of programs | 67 |
| Of one or all controllers | 78 |
| Frames and keep-alives cut for one server or all, or lossy | 106 |
| Heartbeats' datagrams blocked or lossy, or an agent's streams dropped | 80 |
| Drains, rounds of new specs and changes of the plant | 183 |

A hosted campus of 100 servers had up to 1,560 simulated chains, which sent no frames. It got 17 changeovers of over 1,000 puts and 221 changes of the plant, under 29 faults of controllers and 17 kills of agents.
One of its four runs used `assign --more-trees`.

| Promise | Checked | Verdict |
|---|---|---|
| 1. Admitted is saved | 454 accepted puts. On the campus, 12,673 puts that changeovers confirmed. | Held. No chain vanished. |
| 2. No overbooking | 301 ledgers of the ring and 49 of the campus by `verify`. Those of the ring, and 16 after changes of the campus, also by `check_ledger.py`. | `verify` passed all. The checker refused 6 during moves (N2805). |
| 3. One order | 9,568 lists. On the campus, 253,614 events from three controllers. | Held |
| 4. In doubt, never grant | Only that faults of controllers revoke nothing on the campus | That held. The rest was not tried. |
| 5. On time | 120 s without a fault, with stalls of up to 30 ms | 22,985 of 22,985 |
| 6. Two seconds | 2,103 times that a chain was `displaced` | At most 1.5 s in eight records. In two, the longest took 2.2 and 2.7 s, when all controllers were killed too. |
| 7. Protected | 172 failures of a stage's server under a protected chain, against `gap_us` | 167 held. Five passed it by one or two frames, all in one burst of the host's stalls. |
| 8. Once and in order | 168,090 turns, 289,525 parts, 455,840 words, 1,870 changes of a PLC's host | No turn, push, result or cause of a frame was doubled or out of order. Words on the path were out of order (N2801, N2803). |
| 8. Each part is accounted for | 2,638 parts that had no word | Held. `skipped` counted 21, and the others lay before a `may_have_skipped`. |
| 8. Each periodic frame has a word | Each gap between two words | **Broken** in nine gaps of 1 to 4 cycles, after false alarms (N2800). |
| 8. The right bytes, tag, recipe and state; late is a miss; counts never fall | 449,860 results, 5,271 with state | Held |
| 9. A revoked token or key gets nothing | One of each, with a paused controller and two restarts of all | Held. The agent served its devices for 3.6 s more, which the manual allows. |
| 10. Whole or not made | 10 atomic changeovers: 5 made, 4 refused, and 1 whose answer was lost | Held |
| No word before `deliver_at_us` | 81,877 words | One cause came early (N2804). |
| Drains, new specs, changes of the plant, and faults of controllers or heartbeats lose nothing | All words near only those | 15 misses. Eight fell on a stall. Seven are not traced, and four of those were of protected chains. |

Cycles also had no word while a sink or its agent was dead, or away for 0.4 s or more. The manual allows that.
After links had failed three times in 30 s they were `held`, and revoked chains stayed out for up to 12 s. No process died by itself.

The last check's scripts for N2580 to N2584 showed none of their finds again. With no jitter declared, two of them lost 17 frames in moves, 16 of them near stalls of 11 to 26 ms. A chain that is being moved keeps to its booked times, and its default waits are shorter than that.

**Overload.** One agent carried 36 loops on one core, of which another process took a share. These are the shares of cycles on time, from one run.

| Share taken | Priority 9 | 5 | 1 |
|---|---|---|---|
| None | 99.7% | 99.7% | 99.7% |
| 60% | 95.5% | 91.3% | 26.7% |
| 75% | 83.8% | 0.5% | 0 |
| 85% | 4.5% | 0 | 0 |

Under overload, the lowest priority's sinks heard nothing for up to 6 s, and `skipped` did not count all cycles in which the source had no turn.

## Finds

| | What happens | How often | Before | On d0ede546 |
|---|---|---|---|---|
| N2800 | A server is cut off or paused for 0.1 to 0.2 s, and the false alarm moves a periodic chain's PLC. The old host's last frames get no word and no `skipped`, though that host lives. | Nine gaps in the records. Its own script showed none in 18 cuts. | 4 frames in 18 cuts | Not mended. The last two records had none. |
| N2801 | In a drain, a triggered PLC's next host tells a sink that watches the path `nothing`, up to 114 ms before the old host's last result. That word has `may_have_skipped`, though no part is missing. | 10 times in 6 drains, mostly with `deliver_at_us` | The wrong order, but no such flag | Mended: 0 in 21 drains, and in both last records |
| N2802 | An attached chain with a standby, a hosted camera and a deadline of two periods or more is [refused on an empty plant](bugs/n2802-standby-shares-a-quickened-pacer.md). | 24 of 24 | None refused | Mended |
| N2803 | A PLC returns to a host that had it just before. That host first tells `lost` for an instance that is up to 1.8 s old. | 3 times in 200 changes of host | Not tried | Mended: not seen in 332 changes |
| N2804 | A part's `no_grant` comes 47 ms before `deliver_at_us`, just after its camera's program has restarted. | Once, so there is no script | Not tried | Open |
| N2805 | A first grant keeps its camera's long run at the quicker pace, and its successor books a short one on the same pacer. `check_ledger.py` refuses that, and `verify` does not. The camera's `pace_kbps` stayed the same. | 6 of 301 ledgers | 0 of 94 | Open |
| N2806 | After a drain, protected chains lose frames to pauses of 10 ms, with a deadline of 400 ms. Plain chains lose none. | 10 of 4,018 frames in 90 pauses, and 0 of 4,020 with no drain | 33 of 4,020, and 31 of 4,260 | Open |

The grants suggest that N2806 has the cause of N2805. The camera's long run was a lead of nearly a period. The moved grant lacks it, and its next hop still needs 94% of the period, so a frame can be neither early nor late there.

## Not covered

- Real switches and machines, failed switches, restores, lost disks and wrong clocks.
- Graphs, batches, pools, timed changes, cancels, the GigE source, the OPC UA sink and the SDK of 0.6.0.
- Whether ports overflow at the quicker pace. Copy-ahead and the new wake-ups were checked only by the bytes that arrived.
- Whether `--more-trees` outlasts a core switch, and real frames on the campus.
- TLS resumption, which [was not built](restart.md).
