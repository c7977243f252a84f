# N2126: a hosted camera with `rate_hz` sent after its room had been given away

**Found by** an independent tester, which is a model. It came in when programs were told the time between frames as their period, and was in no release.

**How it showed.** A GigE camera at 1 Hz sent a picture up to 0.3 s after the first frame of the chain that had got its room.

**Cause.** Its source program now waits two frames before it stops the camera. The ledger kept the room for two of the booked periods, which are shorter.

**Fix.** The ledger goes by the time between frames too.

**Test.** `PacedCameras.N2126WhichAtARateIsTwiceTheTimeBetweenItsFrames`.

**Cost.** A chain that needs such a camera's room starts later.
