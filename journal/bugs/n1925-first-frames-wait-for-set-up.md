# N1925: a chain's first frames wait for the camera's set-up (open)

**Found by** an independent tester, which is a model. With 2 ms for each command and a period of 20 ms, each start misses 2 to 4 frames.

**Cause.** A source [controls the camera only while it gets turns](../who-controls-the-camera.md), so it sets all features within the first.

**Considered.** No fix was built. A source that keeps an idle camera shuts the other hosts out again (W3). One that trusts its earlier set-up misses a tool that has turned the trigger off meanwhile, and would send wrong pictures without a word. The agent should tell a source of its chain some time before the first turn, which needs a new message.

**Test.** `tests/known/finds/adapters/first_frames_wait_for_the_cameras_set_up.py` shows it.
