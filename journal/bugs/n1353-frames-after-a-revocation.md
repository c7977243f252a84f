# N1353: a sink heard nothing of a late camera's frames after a revocation

It was the commonest case of K11.

**How it showed.** A search ran 900 short scenes, each with a change, a dead edge node, and in 40% a camera whose agent was cut off. In 39 a sink heard nothing of up to four frames.
The simulation's own rule saw one of them, since it excuses all frames of a chain that is over.

**Cause.** The sink let go one period after it had heard of the end. The camera heard of it from a neighbour, later, and no frame got through to show that.

**Fix.** If a chain ends while no frame comes, its sinks go on saying `no_grant` for the 0.4 s in which a neighbour's word arrives. Four scenes of the 900 are left.
In three the path died at the moment of a retire, and in one at that of an abort.

The path may also die too shortly before the end for the sink to have noticed. So it now does the same when a frame that was still due fails to come.

**Cost.** A sink of such a chain hears `no_grant` for up to 0.4 s of cycles that may have had no frame.

**Words without frames.** That cost showed even for a chain that was retired before its first frame. A sink's agent now also hears when the sources have confirmed an end, and expects no frame that they cannot have taken by then.
`OpenWords.N1353*` was marked before. A revoked chain's grants are gone before any confirmation, so it still has the 0.4 s, and `OpenWords.N1353Nor*` is expected to fail.

**What stays of K11.** A path that dies at an abort, or after the first frame that follows the end has passed it, and a sink that learns of the end only from a new table. Also two cameras, which cannot agree on an instant if one may be out of touch: either the old one goes on
until it hears, and a cycle has two frames, or it is stopped first, and cycles are lost if the new one hears late. A word for each frame would give a PLC two in a period. So the simulation's excuses stay.

**Tests.** `Coincidences.ASinkHearsOfTheFramesOfACameraThatHearsLateOfARevocation`, the same `OfARetire`, and `ASinkHearsOfALateCamerasFramesIfThePathDiesAtTheRetire`, which was marked before.
