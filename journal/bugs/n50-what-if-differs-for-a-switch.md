# N50: `what-if` named other chains than a switch's failure revoked

**Found by** an independent tester that is a model.

**How it showed.** On a full plant, half of the real failures of one switch revoked other chains than the forecast.

**Cause.** An edge node behind the switch was judged silent a few milliseconds before the rest. That seemed to explain all reports, so its
chains were planned first.

**Fix.** A node with one link explains no report, since it falls silent with its switch too. The leader then waits for more.

**Tests.** `Order.TheChainsBehindADeadSwitchWaitForAllItsReports`.

**Cost and limits.** The repair of a node with one link begins up to 10 ms later.
