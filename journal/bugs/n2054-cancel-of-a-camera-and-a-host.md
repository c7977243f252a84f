# N2054: a cancel of a put with another camera and another host loses a frame

**Found by** an independent tester, which is a model.

**How it showed.** The put gives the chain another camera, and its PLC another host. It is cancelled while it is armed. The old camera sends every frame, but for one cycle the PLC hears `no_grant`.

**Cause.** The PLC got its stint on the new host when the change was armed, before the old camera had been told to stop. So the old spec's duty moved to that host too, and a duty keeps its first cycle. No abort could then take that cycle back.
The PLC also left the old camera's frames unheard for as long as the new camera had not confirmed.

**Wrong guess.** Reading had blamed a stint that was too near to be taken back. The trace showed 0.3 s to spare.

**Fix.** A version whose new sources have yet to confirm takes no device from one that runs. The stint comes in the revision that tells the old camera to stop.

**Test.** `OpenWords.N2054…` and `AnotherCameraAndHost.N2054TheOldOnes…` failed without the fix.

**Cost.** If the new camera confirms in the last 0.1 s before its instant, the PLC's host follows up to 0.1 s late.
