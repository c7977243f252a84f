# N1878: a loss of power brought back a state that a trial had ended

**Found by** an independent tester, which is a model.

**How it showed.** A model without state replaced a tracker on trial, and the PLC heard 25 of its results. The PLC's machine lost power, and the change aborted. The tracker went on from its ended state, and nobody was told.

**Cause.** Witnesses learned of an ending only from a later return that lacked the state. A spec without state sends none.

**Fix.** The keeper tells the witnesses of an ending before it tells the sink the result, in the notice that [N1330](n1330-the-other-turns-state.md) brought, and again with the next seven results. The old grant is its way, since that stays for as long as an abort can come.

**Test.** `Descent.N1878*`.

**Cost.** Eight small parcels on each grant when a state ends, from feature version 5 on.

## A witness that was cut off

One that missed all eight notices still had the old state, and gave it to the next keeper. So the keeper now also has the ledger record each ending, in a new claim, and an inquest leaves out what the ledger lists.
It repeats that claim until it is taken, also after its own restart.

**Test.** `Endings.N1878*`.

**Cost.** One more entry in the log when a state ends, and the chain's grants are sent again. A claim lists the last 48 endings.

**What it rests on.** The notice is lost on every grant, and the power fails before a controller has the claim. To close that, the sink would have to wait for a controller before it hears a new spec's first result, and a timed change must work without one.
To wait for a witness instead was [tried for N1330](n1330-the-other-turns-state.md#why-that-stays), and loses frames. Here it would also make the new spec depend on the old spec's node.
`LostNotices.N1878*` shows that, and is marked as expected to fail.
