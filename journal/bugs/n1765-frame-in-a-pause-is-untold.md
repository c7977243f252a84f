# N1765: a frame that was lost just after a cancel was told to nobody

**Found by** the simulation in CI.

**How it showed.** A change was cancelled 116 ms before its instant. A lossy link lost the camera's next frame, and the PLC heard neither a result nor a cause.

**Cause.** The cancel orders a pause, which the source leaves out if it hears in time. The sink could not know that, and expected no frame of the old spec.

**Fix.** The source says so in its confirmation, and the ledger marks the interlude as unbroken. The sinks then expect each of its cycles. This also mends [N1350](n1350-lost-in-an-interlude.md).

**Test.** `Coincidences.N1765…`. It failed with each of its eight seeds without the fix.

**What is left.** The news takes a round through the log. A sink that has told a later frame by then cannot tell the lost one any more, but still counts it.
