# N132: a slow chain showed a blocked link only after six frames

**Found by** an independent tester that is a model, on 0.3.0. With a period of 1 s the chain was out for 6 s.

**Cause.** The receiver waited for six reports of sending with no parcel, which stood for half a second. A slow chain makes one report a period.

**Fix.** Two lost frames that are half a second apart are enough too. But that still took three periods, and to judge by one lost frame would condemn links for a single packet.
So a receiver that has missed a frame for 150 ms asks for a test parcel, and asks again until one comes or the link is `degraded`. A test parcel is as long as the
frame's first packet, since a link may lose only large ones.

**Tests.** `tests/agent/parcel_watch_test.cpp`.

**Not chosen.** Test parcels between all frames would need no new record, but would take room that is not booked from links that are well.

**Cost.** One unbooked packet after a lost frame of a slow chain, and about four on a blocked link. A new record between agents, from feature version 3.
A block shows only once a frame has met it, so that one frame is still lost.
