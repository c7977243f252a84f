# N49: forecasts passed over timed changes

**Found by** an independent tester that is a model.

**How it showed.** `what-if` and `plan --plant` saw no loss in a node that held the only place of a timed move. At the switch the chain was
revoked.

**Cause.** Both looked at present specs alone.

**Fix.** `what-if` rehearses on to the instant of each timed change that has lost its place. `plan --plant` also places the chains as the
timed changes will leave them.

**Tests.** `Order.ForecastsSeeATimedChangeLoseItsOnlyPlace`.

**The states between several instants** were once not tried. `plan --plant` now reserves every timed spec beside all present ones, as the ledger does, and each such state is a part of that.
