# N1045: the GigE source lets its camera send with no room booked

Mended. Found by [a check from outside](../checking-real-frames.md).

**Symptom.** The camera ran from the program's start, before its pace was set, and went on after a retire or a revocation. Switches mark all that as reserved, so it could fill other chains' queues.

**Cause.** The acquisition began with the program.

**Fix.** It begins at the first turn, after the pace is set, and stops when the turns do. A few more pictures leave before the program notices that.

**Test.** `test_the_camera_sends_only_while_its_chain_has_room_booked`.
