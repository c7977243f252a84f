# N490: a grant that shares a link lost every large frame

**Found by** a tester that is a model, in a pilot with frames of 2 MB. A drain never ended, though both sinks got results.

**Cause.** Two grants of a chain that share a link's slots send a frame once. The second sends only a parcel that names the first one's, when the slots end.
A host that needed longer than the slots was still sending then, and the receiver dropped a copy whose frame was not whole.

**Fix.** The copy waits for the frame's last parcel. The pilot's drain was stuck in six runs of eight before, and in none of five after.

**Test.** `SharedLink.ACopyThatOvertakesTheLastParcelOfItsFrameArrivesToo` in `agent_test`.
