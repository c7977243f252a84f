# N621 and N623: five causes

The seeds that first showed these bugs now have other runs, and pass. Fresh seeds showed the causes below. Nothing shows that they are all, so both bugs stay listed.

| Bug | Seed | Cause | The rule now | Test |
|---|---|---|---|---|
| N621 | 71004735 | A camera came back 10 ms after its chains' grants had been freed. The search did not find their packing again. | A chain with no grant left first tries its home. | `FullWorks.ChainsWhoseCamerasComeBack…` |
| N621 | 74000146, with graphs | All controllers had paused for 1.5 s. The repairs that they then made lost their flags before the final verdict came. | A repair that is made more than 1.6 s after the failure, and before that verdict, is flagged for 1.1 s. | `Order.ARepairThatIsMadeAfterAnAbsence…` |
| N621 | `--states --with attached` 119 | A graph that had lost a sink took a standby in its turn as an outage. That was the only place of a line. | While any chain is out, it gets one grant. | `TornGraph.TakesNoStandbyBefore…` |
| N623 | `--drills` 55 | Healing moved a chain aside to a fallback that was too slow, and a repair moved it back. | A place that the ledger would call unprotected is no place to yield to. | `Shuffle.N623…` |
| N623 | `--haste` 75002326 | A fallback was copied from a grant that had been a standby too close to its twin, and inherited that mark. The ledger never counted it, so the same one was added without end. | No fallback gets the mark, and a repair adds no fallbacks that the chain holds already. | `RepairTest.AGrantThatWasOnceTooClose…` |

**A repair that was made before the controllers' absence** could lose its flag during it. A first fix was left out, since it takes a repair back more than 2 s after its failure.
But the two seconds run only while controllers work, and the ledger already counted so for a repair that follows an absence. So flags are now renewed in the same way, on two proofs of an absence (`ledger/hit.h`):

| Proof | Renews | Test in `tests/repair/order_test.cpp` |
|---|---|---|
| A final verdict comes more than 1.6 s late | The repairs whose own verdict is not final yet | `AHigherPriorityGetsItsRoomThoughTheControllersStop…` |
| The log has stood still for 0.9 s while a chain had no place | Those that were flagged before | `SoItDoesIfTheyStopBetween…` |

`ARepairDoesNotGiveWayAfterItsTwoSeconds` played just such an absence, and asked for the opposite. It now has controllers that work, with the same two checks.
The first form renewed flags in the order of a table, which differs between controllers, and two seeds showed that. Reading then found an older mistake. The leader counted a starting chain's stake from its status before the last, and a ledger that was loaded from a snapshot from the last.
The cost of the renewal is that a lower priority which has run on its repair all through an absence can be revoked afterwards, as it would have been without one.

A sixth cause, of repairs without end, is [N1280](n1280-n1287-rare-seeds.md), and a seventh is [N1624](n1624-own-fallbacks-close-the-ports.md).

Seed 147002403 showed an eighth. Retries in vain rest twenty times as long as they took, and all controllers had paused for 0.8 s in one. A chain then stayed unprotected for 6 s on an empty plant.
A round that is given up, as after such a pause, now earns no rest. `APauseOfTheLeaderInARetryEarnsNoRest` in `tests/repair/policy_test.cpp` shows it.

Seed 74001949 looked like a graph that stayed without its sink beside free room. The check was wrong: during a trial it planned the old spec.

Before the last cause was mended, 1,500 mixes with protection, standbys, `readmit` and a full plant showed neither bug. Afterwards, nor did 289 with protection, standbys, drains and graphs, or 2,195 of `--haste`.
