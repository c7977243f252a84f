# N1622: `readmit` waited for a change that was set for hours later

**Found by** an independent tester, which is a model. A protected chain with state was revoked for its camera's cable, and stayed so on a healthy, empty plant.

**Cause.** When the cable was back, its timed spec got a place first. The search for the present spec then failed beside those grants, since a chain's own slots can lead it astray. Why it fails in just this case was not traced.

**Fix.** A readmission that finds nothing tries copies of the grants of the chain's other spec, which need no room, and then the place that a new chain would get in their phase.

**Test.** `AChainWithStateIsReadmittedBesideItsTimedChange` in `tests/simulation/one_switch_test.cpp` failed before the fix.
