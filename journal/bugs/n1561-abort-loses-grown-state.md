# N1561: an abort lost a state that had grown

Mended, but for one cancel that is described at the end. Found by an independent tester, which is a model.

**Symptom.** A tracker got a larger `state_bytes` and used it. The change was aborted for another chain's sake, and the state began anew.

**Cause.** The old grant has no room for the larger state.

**Fix.** While an abort can follow, a turn that keeps more than the old limit fails as `too_large`. The program gets no error, so it does not crash on a call that its spec allows.

A limit for every trial would have locked out the commonest reason to raise it: a tracker whose state no longer fits. So there is none if the old spec was failing, or if the first result commits the change.
We first took that to hold for every lone chain with one sink. A tester then let the tracker skip, which left the stage after it untried.
To keep the last state that fitted would repeat what the sink has heard.

The simulation's trackers used a larger limit at once, so seed 98 then lost frames. They now wait for the commit, except in this bug's test.

**Test.** `Descent.N1561*`.

**Cost.** A changeover of several chains that raises a limit and needs the room at once now fails its trial.

## What is left

A cancel that comes between a lone chain's first result and its commit can still lose a state that has grown in that time. The sink is told. A second test of that name shows it, and is marked as expected to fail.

The old spec forbids such a state, so no room in the old grant would help, and a cancel must always decide. So the sink must not hear a grown state before the commit. We built that in two ways, and ran scripts on both.

| Attempt | Outcome |
|---|---|
| The old limit holds for a lone chain too | No grown state is heard. But each turn that needs the room is a bad answer, so a tracker that needs it at once cannot pass its trial. |
| The turn counts as good and its result as arrived, and only the keeper holds it back | No grown state is heard, and the change commits. That cost one frame in one of two runs. With no controller, a timed change lost 54 of its first 125 frames, which was each one that used the room. |

Neither was kept. Each loses frames of a sound change in plain use, and the second stops a line whose timed change must work without controllers. No design can have all three: that change, a cancel that always decides, and the state.
