# N1924: a later phase cost a hosted camera two frames

**Found by** an independent tester, which is a model. With a period of 80 ms and 3 ms for each command, every move to a phase 70 ms later did so.

**Cause.** The source leaves a triggered camera after half a period without a turn, since a drain needs that. It cannot tell a drain from a later phase, and set all features again in the next turn.

**Fix.** Within two periods, a camera that still sends to this host's address only gets a new stream. Keeping the camera for longer would have cost frames in every drain.

**Cost.** The new stream still takes some commands. A tool that changes features in that short gap goes unnoticed.

**Test.** `test_n1924_*` in `tests/devices/test_gige_source.py` failed before the fix. That is, the one without another host did; the other is a guard. The tester's six moves now lose nothing.
