# N2321: a tracker that got another camera kept the first one's state, and nobody was told

**Found by** an independent tester, which is a model. Release 0.6.0 has it, and its manual described it as a feature.

**Cause.** A stage went on with the state of the stage that had its program and its name, whatever fed the two. So a tracker took the new camera's defects for ones that it had rejected already.

**Fix.** A state goes on only between the same sources, as it did only with the same sink (`have_same_ends` in `model/state_names.h`). Otherwise it begins anew, and the turn and the sink are told.
A running chain's put that would do so is refused with `needs_interrupt`, since a state cannot be made again.

| Option | Against |
|---|---|
| Begin anew with no refusal, as with another program | The manual had promised that this put keeps the state, so its owner would lose one unasked. |
| Let the state go on if a camera is only added or left out | That relation is not transitive. With a running, an open and a timed spec, one state could still pass from one camera to another. |

**Tests.** `Descent.N2321*` in `tests/simulation/state_descent_test.cpp`, and `StateNaming.N2321*`. Every run of the simulation now requires that no turn gets a state which another camera's frames have left.

**Cost.** A timed change cannot interrupt, so it can no longer give a stage with state other sources.
