# N2265: a move lost a frame if its source switched late, and confirmed after the commit

**Found by** the simulation, in seed 194, once a change of the heartbeats had shifted its timing.

**It showed** as one cycle without a grant on a healthy path. The change was committed while its order was still on its way. The source got that 60 ms late, went on with the old grant for two more frames, and said so. The old grant was freed under the second.

**Cause.** A late switch that is confirmed before the commit moves the end of the old grant's drain. One that was confirmed after it moved only the sink's duty.

**Fix.** It now moves both (`ledger/reports.cpp`).

**Test.** `Succession.N2265*`.
