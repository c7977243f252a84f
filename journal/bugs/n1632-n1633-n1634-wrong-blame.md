# N1632, N1633 and N1634: reports blamed sound parts

**Found by** an independent tester, which is a model.

| Bug | It showed | Cause | Fix |
|---|---|---|---|
| N1632 | A dead PLC's chain said that only failed parts lead to its camera. | With its only sink cut off, all ends of a graph are lost, and the first was named. | An end that is itself cut off is named, and otherwise the first and the last. |
| N1633 | `history` said that a sound trunk "is degraded". | A way's own condition is filed under its middle link. | Such an outage has `"way": true`, and reads "its way over link ... is degraded". |
| N1634 | A source stayed "failing" after its chain had come back on the other host. | Only a good turn ends that, and a spare host gets none. | A good turn on the device's other host ends it too, and `history` then says "resumed". |

The history does not store whether the link or only the way was at fault, so every outage on a link of a segment speaks of the way. The link's own verdict has its entry as before.

**Tests.** `Repairs.AGraphsRevocationNamesTheEndThatIsCutOff`, `test_a_cut_ring_is_gone_around` in `tests/e2e/test_live_switches.py` and `OneSwitch.ASourceNoLongerFailsOnceItsChainRunsOnAnotherHost` failed before their fixes.
