# N2088: a chain that was readmitted while its camera was off had no witness

**Found by** an independent tester, which is a model.

**How it showed.** The camera's program was off, and the tracker's server rebooted. The chain was readmitted. Later the sink's machine lost power, and the state began anew.

**Cause.** The new grant was held until the camera's program attached. A held grant sends no states back, so the fix of [N1560](n1560-no-witness-without-frames.md) did not reach it.

**Fix.** A committed spec whose chain has made states does not wait for that program. It is then like any chain whose camera is switched off.

**Test.** `Descent.N2088*`.

**Left.** A spec that came with `interrupt` still waits, since its trial needs the camera.
