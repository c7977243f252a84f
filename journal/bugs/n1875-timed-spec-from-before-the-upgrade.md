# N1875: a timed spec from before the upgrade swapped two trackers' states

**Found by** an independent tester, which is a model.

**How it showed.** A timed change that reordered two trackers was set on 0.5.0, and the upgrade finished. At the set time each tracker went on with the other camera's state.

**Cause.** Every spec without recorded names went by position, also one that had never run. Only new puts were checked.

**Fix.** A spec that has yet to get the frames is matched with those that have, as a new one is. When the feature version rises, the ledger records that for each chain where it differs from the positions, and the agents get the grants again.

**Test.** `StateNaming.N1875*`.

**What is left.** A change that is made before the upgrade has finished goes by position, as on 0.5.0.
A second test of that name shows it, and is marked as expected to fail.

| Option, on paper | Against |
|---|---|
| Name the states before the version rises | An agent of 0.5.0 ignores the names. Between it and a new one no state would fit, and the chain would give no result. |
| Let an upgraded keeper swap the states at the switch | The sink's agent may be one of those that are still old, and so may the leader. Then only 0.5.0's code runs. |
| Abort such a change when an upgraded controller leads | A timed change that has been armed must be made, since the line's product changes with it. |
