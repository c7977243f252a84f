# W3: a spare GigE source could not take over

**Found by** a review, and shown by an independent tester, which is a model. When the camera's host died, the chain was revoked. If only its agent died, the chain never came back.

**Cause.** The spare exited while the camera was taken, so it was never attached. The copy in use never gave the camera up.

**Fix.** [A copy controls the camera only while it gets turns](../who-controls-the-camera.md).

**Test.** `test_w3_*` in `tests/devices/test_gige_source.py` failed before the fix.
