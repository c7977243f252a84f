# N1564: a shorter period said that frames were missed

Mended. Found by an independent tester, which is a model.

**Symptom.** After a change from 200 to 50 ms, `turn.missed` was 3, though no frame was lost.

**Cause.** A turn counts the cycles of its own spec since the instance of its state.

**Fix.** When the period changes, the keeper gives each state the instance that lies as many of the new cycles back. So the state's form on the wire stays as it was.

**Test.** `Descent.N1564*`.
