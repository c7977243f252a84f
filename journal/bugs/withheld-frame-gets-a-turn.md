# A withheld frame got its turn by another grant (N2206)

**Found by** seed 108 of `simulation --passive`, which said that a program was blamed for a frame that it had answered well.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An agent kept a frame from a program that had died on such frames, and listed it as `failed`. 28 ms later the same program got that frame, from a grant in a later phase. | A call is remembered for further copies only while its chain has several grants in one phase on that node. | A stage's failed call is remembered until a period after the frame's deadline. | That seed, in the set `simulation.passive`. It has no script of its own. |
