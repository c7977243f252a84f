# N1750: a retired chain lost its last frames to the next one's states

Mended. Found by seed 129 of `simulation --states --with attached`, once other fixes had changed its course.

**Symptom.** A chain with state was retired and put again at once. A frame that was still due was lost on a healthy path.

**Cause.** The stage's agent changed its controller, and got the draining grant again. That named the new chain's states, so the state in the frame made no sense to it.

**Fix.** A draining grant that an agent has already keeps the states that it had.

**Test.** `Descent.N1750*`.
