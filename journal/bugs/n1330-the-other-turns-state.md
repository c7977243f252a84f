# N1330: after a loss of power, the state was that of a turn which nobody had heard

**Found by** reading, while designing [the witnesses](../state-witnesses.md). A script of the simulation has since shown it on both kinds of switch.

**How it showed.** A chain had a standby, and the preferred copy's result was lost. The sink heard the other, and its machine lost power within that period. The tracker went on from the lost copy's state, and nobody was told.

**Cause.** Two turns can begin with one state: two copies of a stage, or two frames of which one overtakes the other. Only the next return told the witnesses which had been heard. Until then they went by a rule.

**Fix.** Whenever that rule could be wrong, the keeper sends its choice to the witnesses before it tells the sink (`carrier/witnessing.cpp`). The notice takes the way of the returns on all of the chain's grants, and one witness that has it is enough.
A witness now keeps each state that may still be chosen, and not only the likeliest.

**What was guessed wrongly.** We had thought that this needs a round trip. It needs only that the notice has left the machine before the result does.

**Tests.** `Descent.N1330*` failed before. `Keepers.N1330*` has the overtaking frame too.

**Cost.** One small parcel on each grant in a period in which a state comes from another node than the last one did, or is overtaken. In steady running there is none. It is sent from feature version 5 on.

**What it rests on.** If the preferred copy is lost, the notice is lost on every grant, and the power fails, all in one period, the witnesses still name the wrong turn.
`LostNotices.N1330*` shows that, and is marked as expected to fail.

## Why that stays

**No rule of the witnesses can close it.** In each of these three runs they have both copies' states and no notice, so a new keeper must do the same in all:

| Before the power failed | Failures | What is right |
|---|---|---|
| The sink heard neither copy | One | Either state, and no reset |
| It heard the preferred copy | One, or two if that choice is announced too | The preferred state |
| It heard the other | Three | The other state |

So the keeper must know that a witness has its notice before it tells the sink.

**We built that.** A witness answered the notice along the way of the returns, and the keeper held a standby's result until then, or dropped it at the deadline.

| In the simulation | Without the answer | With it |
|---|---|---|
| The preferred copy, all notices and the power fail | The wrong state | The right state |
| The preferred node dies. The stage takes 1 ms of 40, and each link up to 1.2 ms more. | No frame is lost | No frame is lost |
| The same with a stage of 25 ms, and 0.6 or 1 ms more on each link | No frame is lost | A frame is lost, in both runs |

It was not kept. No grant has time for that round trip, so it ends a fault that takes three failures in one period, and breaks a standby's promise for one.
To book the round trip would shorten every such loop, and cannot be done for chains that run already. We have not built that.
