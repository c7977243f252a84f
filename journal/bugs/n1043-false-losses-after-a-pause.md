# N1043: a paused host tells the PLC that another host's results were lost

Mended. Found by [a check from outside](../checking-real-frames.md).

**Symptom.** A PLC had two hosts, and the one in use was paused for 3.5 s. On waking it told its sink `lost` for 21 periods whose results the other had delivered.

**Cause.** An agent catches up on two seconds of missing frames, before it can hear that it has lost the sink.

**Fix.** After a stall in which it may have been replaced, a host of such a sink tells nothing until a frame comes in time or the ledger confirms its duty.

**Test.** `Hosted.AHostThatWasPausedDoesNotTellThePlcThatAnothersResultsWereLost`.
