# N1878: a loss of power brought back a state that a trial had ended

**Found by** an independent tester, which is a model.

**How it showed.** A model without state replaced a tracker on trial, and the PLC heard 25 of its results. The PLC's machine lost power, and the change aborted. The tracker went on from its ended state, and nobody was told.

**Cause.** Witnesses learned of an ending only from a later return that lacked the state. A spec without state sends none.

**Fix.** The keeper tells the witnesses of an ending before it tells the sink the result, in the notice that [N1330](n1330-the-other-turns-state.md) brought, and again with the next seven results. The old grant is its way, since that stays for as long as an abort can come.

**Test.** `Descent.N1878*`.

**Cost.** Eight small parcels on each grant when a state ends, from feature version 5 on.

**What it rests on.** A witness that is cut off for all eight, and is back when the sink's machine has lost power, still has the old state.
