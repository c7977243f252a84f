# N367: a trial that could not pass ran to its end, past the two seconds

**Found by** CI's `test_real_faults`, which we repeated 46 times after [another failure](n363-undo-interrupts.md). Three runs had this, and one [N364](n364-late-trial-after-a-failure.md).

**How it showed.** A graph got a new spec just before a camera's switch died. It said `running` only after 2.4 to 2.6 s, with its old spec.

**Cause.** The repair, without that camera, went to the new spec. Each of its results lacked an input that the old spec had had, so it could not pass. But the sink waited for the trial's whole 1.4 s, which came on top of a graph's notice of one second.

**Fix.** The sink ends such a trial after three results. It does so only if the grant is without one of that sink's cameras, the old spec had whole results lately, and the new ones count as worse.

**Not chosen.** Letting the trial pass would keep a sound change, but also a broken model that has never been called.

**Wrong guess.** The first scene in the rig passed at once. It killed the camera whose probe goes on to the sink, and the rig does not gather the sources' reports as a controller does.

**Tests.** `CameraLostInATrial`. Its first test took 2.38 s without the fix. No independent tester has tried this fix.

**Measured.** 50 more runs of the fault test, ten at a time, had no failure of this kind. In the 44 that we searched, such a trial ended 1.0, 1.0, 1.4, 1.8 and 2.9 s after the switch died. We did not look into the last.
Nine of the 50 failed otherwise, at a load of 100 on 32 cores. In seven of those, processes stood still for over 1.5 s. In five, the recorder's streams never caught up, so its record is not whole. We traced none further.

**Cost.** A change of another model that is cold for three frames just then is taken back too, though it might have passed.
