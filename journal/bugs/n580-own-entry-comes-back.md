# N580: a former leader stopped when its own entry came back from another

**Found by** a reviewer that is a model, by reading, before the log of effects was released.

**How it can happen.** It takes five controllers. A leader's entry reaches one follower. A second leader overwrites it in the first one's log. Then that follower
is elected, sends the entry back and commits it. The first leader then failed a check and stopped. No data was harmed.

**Cause.** A leader does not decode its own entries, and checks that each committed one is the next that it decided. It compared their addresses.

**Fix.** If the addresses differ, it compares the bytes.

**Test.** `LoggedEffects.AreKnownAgainIfTheyComeBackFromAnotherLeader`. It hands over the copy, and does not stage the three elections.
