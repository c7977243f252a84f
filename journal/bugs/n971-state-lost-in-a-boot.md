# N971: a state is lost when its sink's machine loses power

Open for a loss of power, a crash of the machine and its replacement. An orderly reboot is mended. Known from [the design](../state.md); [the options](../checking-real-frames.md#n971).

**Symptom.** After the machine of a sink's agent has booted again without an orderly stop, the chain's stages begin with empty states. The turn and the sink are told. But a state should be lost only in a double failure.

**Cause.** That agent is the state's only keeper. Its file outlasts the process, and is neither synced nor believed after a boot, since an older state would repeat what the sink has heard.

**A possible fix.** The stage's node has made every state that the sink has heard, so it could keep its last one and offer it to an empty keeper. The ledger would have to say which node had the chain last,
also across a revocation, and with a standby nobody knows which copy the sink heard last.

**Test.** `Tracker.OutlastsABootOfTheSinksMachine`, which is expected to fail.
