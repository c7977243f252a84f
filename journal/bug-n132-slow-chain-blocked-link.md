# N132: a slow chain showed a blocked link only after six frames

**Found by** an independent tester that is a model, on 0.3.0. With a period of 1 s the chain was out for 6 s.

**Cause.** The receiver waited for six reports of sending with no parcel, which stood for half a second. A slow chain makes one report a period.

**Fix, in part.** Two lost frames that are half a second apart are enough too. The second is known to be lost at the third report, since a report can overtake its parcels.

**Test.** `tests/agent/parcel_watch_test.cpp`.

**What is left.** A chain with a period above about half a second is still out for more than two seconds. To judge by one lost frame would condemn links for a single packet.
The carrier would have to send test packets between the frames. A test in that file shows it, and is expected to fail.
