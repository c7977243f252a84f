# N1925: a chain's first frames wait for the camera's set-up

**Found by** an independent tester, which is a model. With 2 ms for each command and a period of 20 ms, each start misses 2 to 4 frames.

**Cause.** A source [controls the camera only while it gets turns](../who-controls-the-camera.md), so it sets all features within the first.

**Fix.** The agent tells a source when its turns are to begin (`hm_first_turn_us`). The source takes the camera shortly before that if it is free, and leaves it if no turn comes. The time lies in their shared memory, since a program with an older SDK would take a new record for a turn.

**Not chosen.** A source that keeps an idle camera shuts the other hosts out again (W3). One that trusts its earlier set-up misses a tool that has turned the trigger off meanwhile, and would send wrong pictures without a word.

**Test.** `test_n1925_*` in `tests/devices/test_gige_source.py` failed before the fix. `Attached.N1925*` tests the agent's side.

**Left.** A plain put names its first instant only 0.1 s ahead. A camera whose set-up takes longer than that still misses a frame or more, unless the change has a time. `OpenWords.N1925*` shows how short that notice is, and is expected to fail.
