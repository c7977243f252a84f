# The third check from outside

Batches, graphs, trials of new specs, sick programs and paused controllers were tried together, from the manual alone. Most faults that
it found need a graph and a sick program at once. [open-problems](open-problems.md) has what is still open.

## What was run

The plants were a ring and a daisy chain of four switches and four one-lane edge nodes, with three controllers, TLS, a period of 100 ms and
25 ms of jitter on each hop. Seven attached chains ran Python programs: four lines and three graphs, plain, protected or with a standby, all batched.
Each graph was `camA -> a`, `camB -> b`, and a join `f` with `min_inputs: 1`, for two sinks. In one graph the second sink took from `b`.
Every payload carried its chain, its instance and its spec's version, so a sink could see a mixed or an old program.

Simulated lines and graphs with `startup_us` filled the lanes to 93% or more at the peak. Clients put, timed, retired, drained, rebalanced and made room throughout.
Every 7 s or so, an agent, the leader, all controllers or a program was paused or killed, or a stage failed or ran slowly. Some scenes did two of these.

| Run | Size |
|---|---|
| Eight mixed runs, on 44d4521, 2d7086a, 0127866 and 66fb268 | 96 faults, 2,066 calls, 16,096 revisions, 95,104 turns of stages and 67,774 results |
| Scenes with one question each | About 35, on a nearly empty ring |
| `check/outside.py --seed 3`, on eeca186 | 24 faults, 4,722 calls and 4,186 revisions |
| The manual | The specs in `batches.md` and `graphs.md`, `profile --run-times`, and `examples/mill` with three programs killed |

The host was busy. Its longest stall was 27 ms, but the meter did not work in the first two mixed runs.

## What held

- An independent checker of grants and proofs passed all 753 sampled ledgers. No count fell in 2,260 reads from changing controllers.
- No payload was wrong or mixed two specs. No process died by itself, and no stream of events had a gap.
- No protected chain was revoked for a part that it covered. No chain stayed `displaced` for 2 s, and a fault of controllers alone displaced none.
- A bad spec was taken back: also when timed, twice in a row, with the leader killed, and with the old node dying during the trial.
- A timed switch with all controllers paused and a node dead cost the protected chains no result. Nor did changes of the period.
- A graph took a new spec while one of its cameras' or sinks' programs was dead, and while a camera skipped every period.

Outside faults, one result came `late`, as two joins missed an input from the same node, and one `overran` during a stall of 16 ms. Neither repeated.

## What broke

| Promise | Fault, and how to see it | Last seen |
|---|---|---|
| 7 | **A slow stage that feeds both a join and a sink is never an overrun.** Let `b` take 70 ms of its 7. Its sink gets `late` for nearly every frame, with no fallback and no move. The turn's `finish_by_us` is up to 200 ms away, which suits only the join. | Mended: no miss in one run on 1923bbc |
| 7 | **A spared stage that fails on one node stays there.** Let `a` and `b` be one program on one node, and fail only `a`'s frames there. The graph ran without that camera for nine minutes. `status` says that the stage is not to blame, and `history` names both cameras. | Open on 1923bbc |
| 7 | If `a` is a program of its own and fails every frame, a fully protected graph moves, but 12 to 14 results lack that camera. | Open on 1923bbc |
| 8 | **A good spec is taken back.** Put a protected graph, and pause the program on its first grant 0.1 s later. The fallback gives both sinks 18 good results, yet the put ends with `no_result`, and later frames get the old spec. A line keeps its new spec. | Mended: kept in one run on 1923bbc |
| | `what-if` of a switch never ended while a graph's stage kept failing. It held a core for nine minutes, and the log grew by 200,000 entries meanwhile. | Mended |
| 8 | When a change of phase met lost frames, the sink heard of instances that were never sent, and not of those that were. | Mended |
| 8 | A graph's sink heard one instance twice, after its agent's pause. | Once, before its fix |
| 8 | The last two frames before a revocation got no cause. | Not after its fix |
| 8 | Four frames of a graph got no cause, when its new node died just after a timed switch with the controllers paused. Three tries did not repeat it. | Once, on 2d7086a |
| | A drain does not end while an attached chain's frames fail on every node. It does end if the source or the sink is dead. | Open on 2d7086a |

`check/` called two rules broken, both for one event, and its judges are wrong there. A revoked chain was given a timed put, and so was `admitted`.
A cancel left it revoked, as the manual says. The judges count that as a new revocation. They were not changed.

The manual described only a line in two places: a graph with no room for a repair does without the affected ends, and one that loses a single
source's or sink's program stays `running`. Both are now said. A timed change with `make_room` can wait 2 s for room and then be refused as `too_late`.

## Not tested

- Loss, delay and clock steps together with graphs, batches or real programs. Only `check/`'s simulated lines met those.
- The C header, `rate_hz`, large frames, several processes for one program, atomic changeovers and cancels of attached chains, upgrades and tokens.
- The two seconds were timed from `displaced`, not from the fault. Gaps were held to five cycles, not to each chain's `gap_us`, and not at all when a switch failed.
  Who got the room after a failure was judged only by `check/`.
- The ledger was sampled about once a second, so a short overbooking with batches could have passed.

The harness was a throwaway, and is not in `check/`.
