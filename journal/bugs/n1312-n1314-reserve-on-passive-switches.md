# N1312 and N1314: one failure on passive switches can still cost a chain its reserve

N1314 and one case of N1312 are mended. [The crowded ring](../whose-reserve.md#the-crowded-ring) found them.

**N1312.** A sender cannot tell which part of a way has failed, so it starts the fallbacks around all of them. The ledger keeps reserve for one part at a time.
[N1311's rule](n1311-reserve-behind-a-passive-switch.md) needs two silent nodes, and cannot choose between two parts that both ways cross. In the other cases a fallback that the failure does not call for can win.
`PassiveReserve.AlsoIfOnlyOneNodeFallsSilent` lost 42 cycles so.

**Fix of that case.** The hop sees the same for either failure, but the sender does not. The chain needs its fallback around the switch only if the one around the node is dead too, and the sender then misses that one's way as well.
So its claim names that second node, and N1311's rule applies. No message is new.

**Wrong guess.** At first the evidence lasted only until the part was `down`. The ledger then drops the dead fallback, and nobody watches its way any more. The sender now remembers that silence.

**What is left.** The fallback around the node may cross the failed part only further on, or two parts may be crossed by both ways. The reserve of a passive part would have to hold every fallback that its failure starts, and not only those that cover it.
That changes what is stored and what fits, and was not built.

In one more run, two simulated chains lost a cycle each to a fallback around a trunk, which had taken their slots first when an edge node went deaf. That was not traced further.

**N1314.** A trunk failed in one direction. After 34 ms one chain's fallback was made a grant, and took the reserve of three other chains' fallbacks. The trunk was suspected only 35 ms later,
so the ledger did not know that one of those was carrying. Its chain was displaced, and lost 14 cycles with a `gap_us` of two.

**Cause.** Real frames were missed before the keep-alives, so one way was `degraded` first. A chain that leaves such a way takes its fallback as its grant if there is no free room, and did so at once.

**Fix.** On passive switches that now waits 0.4 s, by when every silence has been reported. `ThatMayTurnOutSilentTakeNoOtherChainsReserveAtOnce` in `tests/repair/bad_ways_test.cpp` shows it.

**Cost.** With no free room, a protected chain stays on a lossy way for that much longer.

On 1ef62254's code just before its last rebase, the disabled test of that ring showed N1312 in seeds 204 and 441, and the deaf node in 374. That run was cut short. A whole run with the fix of N1312 had five failures in 2,000. One was N1314, and passes now. The deaf node was another. Three were not traced, cost one to four cycles, and fail alike without that fix. Seeds 204 and 441 no longer fail either way.
