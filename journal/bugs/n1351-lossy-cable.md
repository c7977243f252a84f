# N1351: `check-network` blamed other ports for a lossy cable

**Found by** an independent tester that is a model.

**How it showed.** One cable lost packets, and every port whose flood crossed it was said to give no strict priority.

**Cause.** Nothing measured the loss of a way that is not flooded.

**Fix.** If a packet arrives only at a later attempt, or a flood finds a fault, 100 packets take each of a few ways across each port. The link that best divides lossy ways from the others is named, in place of those faults.

**Not chosen.** Measuring always would slow every check of a sound network. Clearing each link of a way that lost nothing fails at small losses: at 3%, one way in 21 loses none of 100.

**Test.** `LossyCable.ItIsNamedAndNothingElse`, on a simulated network. No real cable with loss was tried.
