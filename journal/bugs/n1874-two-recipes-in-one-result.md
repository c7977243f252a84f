# N1874: after a restore, a picture was judged by another recipe than it was taken with

**Found by** an independent tester, which is a model.

**How it showed.** A backup was restored just after a timed change of `params`. One good result had the new recipe at the camera, and the old one at the model.

**Cause.** A source gets one turn in a cycle, and its answer serves every grant with room for it. The restored spec got a cycle whose turn the lost spec had had.

**Fix.** An answer serves only specs with the same `params`. The sink hears `no_grant` for that one cycle.

**Test.** `Descent.N1874*`.
