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

**No rule of the witnesses can close it.** They then remember just what they would if the preferred copy had been heard and only the power had failed. That is a single failure, so they must go on with its state.
The keeper would have to wait for an answer to its notice. But it sends one in each move and each switch to a standby, where no frame may be lost and the proof has no time for a round trip.
