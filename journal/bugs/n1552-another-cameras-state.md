# N1552: a tracker got another camera's state

Mended. Found by an independent tester, which is a model.

**Symptom.** A graph had a tracker for each of two cameras. A new spec left the first out, or listed them in another order. One tracker went on with the other's state, and nobody was told.

**Cause.** A state's identity was its program and the number of earlier stages with that program.

**Fix.** The ledger records the identities, and passes each on by program, name and sources. An unclear match is refused, or with `interrupt` begins anew. See [the rules for states](../state-rules.md).

**Test.** `TwoTrackers.N1552*` and `StateNaming.*`.

**Cost.** A stored list for each chain with state. Until an upgrade is finished, a spec that needs the new rule is refused. To change both the name and the camera of a stage takes two steps.
