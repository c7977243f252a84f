# N1560: a node witnessed no state while the camera was off

Mended. Found by an independent tester, which is a model.

**Symptom.** The tracker's server was drained and rebooted while the camera's program was off. One loss of power at the sink then lost the state.

**Cause.** The new node got the state in each period, but noted it only when a frame came too.

**Fix.** It notes the state when that arrives.

**Test.** `Descent.N1560*`.

**Cost.** One more copy of the state in each period, on the stage's node. We have not timed it.
