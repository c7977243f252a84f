# N1755: a timed change gave a tracker another camera's state

Mended. Found by an independent tester, which is a model.

**Symptom.** A timed change was to take a tracker to a second camera. Before its time, a put ran a tracker for each camera. At the time, the second camera's went on with the first one's state.

**Cause.** A spec's states are [named](../state-rules.md) once, by the specs that the chain has then.

**Fix.** A put is refused if it would share a state with an unlike stage of the chain's other open change. To name a timed spec's states anew would be unsafe, since its agents may switch without having heard of that.

**Test.** `StateNaming.N1755*`.
