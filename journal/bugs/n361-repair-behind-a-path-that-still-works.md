# N361: a graph's repair does not start while its failed path still carries frames

**In 0.5.0.** Ended by [checklists](../checklist-facts.md): a repair is not compared with the grant that it replaces. The test is no longer marked. The rest of this page tells of 0.4.0.

**Found by** the simulation: seed 93500180, `--with attached graphs`. It is **open**.

**How it shows.** A switch's clock is off, so it is called failed, though it passes frames on. A graph with a spare camera behind it gets a new grant without that camera.
After two seconds that grant has not started, and the old one is still booked on the failed path. The status says that the camera is left out. The sink kept getting good results.

**Cause.** The graph was never displaced, so its new grant is not marked as a repair. The sink's agent holds its results against the old grant's, and they lack an input that those have.

**No fix was tried.** By reading, the new grant starts once the old one's results lack that input too.

**Test.** `WayBack.AGraphLeavesTheFailedPathOfASpareCameraThoughItsFramesStillCome` in `agent_test` is expected to fail.
