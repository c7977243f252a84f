# N2054, open: a cancel of a put with another camera and another host loses a frame

**Found by** an independent tester, which is a model.

**How it shows.** The put gives the chain another camera, and its PLC another host. It is cancelled while it is armed. The old camera sends every frame, but for one cycle the PLC hears `no_grant`.

**Cause,** from reading. The old camera has not been told to stop, so the old spec has no pause. But the new host's stint is too near to be taken back, and the old grant does not lead there. The stint would have to wait for the old camera's order. Nothing has been tried.

**Test.** `OpenWords.N2054*` is expected to fail.
