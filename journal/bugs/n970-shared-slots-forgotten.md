# N970: a frame lost when a graph joins two lines

Found by the seeded simulation: `--states --with attached`, seed 5283 on 5 controllers. It needs no state, but a line that gets `state_bytes` becomes a graph, so it shows sooner.

**Symptom.** A chain with two grants lost one cycle as `no_grant` on a healthy path, when a new spec's grant was installed.

**Cause.** An agent remembers what each instance has taken of the slots that a chain's grants share. Lines keep that under one key, and beside a graph under one for each message.
When the key changed, the record began empty. So the second copy of a frame that had passed already asked for the slot again, and found it full.

**Fix.** `Flows::relate` takes the record along to the new key.

**Test.** `SlotsOfSiblings.AFrameThatHasPassedOnOneLineStillPassesOnTheOtherWhenAGraphJoinsThem`.
