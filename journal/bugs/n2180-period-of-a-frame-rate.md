# N2180: programs were told the booked spacing as their period

**Found by** an independent tester, which is a model.

**How it showed.** A camera that triggers itself fed a chain with `rate_hz: 10`, on a plant with a hyperperiod of 10 ms. The GigE source threw away 19 of 74 pictures, and the sink heard only results and `nothing`. [N2181](n2181-false-lost-with-a-frame-rate.md) has the same cause.

**Cause.** Such a chain books an instance every 10 ms, and uses each tenth. A turn's `period_us` was the 10 ms. So the source took each turn for one after a break, and discarded the pictures that waited.

**Fix.** Turns and results carry the time between two frames. That is also how early a source's turn comes, which the manual had always called a period.

**Not chosen.** The adapters could have learnt the spacing from their turns. Every user's program would have needed the same.

**Test.** `Changes.N2180…` in `tests/agent/changes_test.cpp`. The simulation's accounts match frames with their specs by the period that programs were told, so they now compare it with the spec's cycle.

**Cost.** A program of a chain with `rate_hz` sees another `period_us` than before.

**What it caused.** The GigE source now stops its camera two frames after its last turn, and the ledger kept the camera's room for only two booked periods. That is mended too.
A tester also read that the OPC UA sink can overlook a gap of exactly one frame, since the period is rounded up. That is not reproduced, and not mended.
