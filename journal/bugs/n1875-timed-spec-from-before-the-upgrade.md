# N1875: a timed spec from before the upgrade swapped two trackers' states

**Found by** an independent tester, which is a model.

**How it showed.** A timed change that reordered two trackers was set on 0.5.0, and the upgrade finished. At the set time each tracker went on with the other camera's state.

**Cause.** Every spec without recorded names went by position, also one that had never run. Only new puts were checked.

**Fix.** A spec that has yet to get the frames is matched with those that have, as a new one is. When the feature version rises, the ledger records that for each chain where it differs from the positions, and the agents get the grants again.

**Test.** `StateNaming.N1875*`.

## If its time comes during the upgrade

Until the version rises, all keys go by position. So an upgraded keeper now matches the stages itself, when it first sends states back for another spec, and moves each state to its stage's new key. It does the same at an abort.
The stages' agents and the controllers may be of either release.

A tester then cut that agent's power across the switch, and the witnesses' states were taken for the new spec's. The keeper now tells from the time of their last return which spec they are of.
That needs the old spec's grant, which stays until the commit.

**Tests.** `KeepersInAnUpgrade.N1875*`.

**Cost.** During an upgrade the keeper saves the marks of its stages with their states.

**What is left, and cannot be mended.** If the sink's agent is still of 0.5.0 at that time, the states go by position. The agents make an armed change without any controller, and the others may be old too, so no code of this release takes part.
The same holds if the switch falls into that agent's restart for the upgrade. `StateNaming.N1875AlsoIf*` shows the keys that such an agent uses, and is marked as expected to fail.

| Option, on paper | Against |
|---|---|
| Name the states before the version rises | An agent of 0.5.0 ignores the names. Between it and a new one no state would fit, and the chain would give no result. |
| Abort such a change when an upgraded controller leads | A timed change that has been armed must be made, since the line's product changes with it. |

## Since 0.7.0

No old agent runs beside a new one, and none is fed before the ledger has named the states, so nothing is left. See [one protocol](../one-protocol.md).
The tests are `UnsoundLedger.N1875*`, `StateNaming.N1875*` and `KeepersOfAnOldShelf.*`.
