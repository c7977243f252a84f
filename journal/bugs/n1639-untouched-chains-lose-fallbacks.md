# N1639: a failure takes fallbacks from chains that it did not touch

**Open.**

**Found by** an independent tester, which is a model.

**It shows** on a nearly full, protected plant. After one node had failed, 33 chains with nothing on it said `protection_missing`, and 11 were moved, with no lost cycle.

**Cause.** With no free room, a fallback becomes its chain's grant. Its slots leave the shared reserve, so the fallbacks that shared them go. Their chains are then protected again, if need be by a move.

**What was weighed.** Neither was built.

| Option | Why not |
|---|---|
| Leave the chain on its fallback | The others would keep fallbacks whose slots are in use, and say that they are protected. Only a reserve that nobody shares ends the loss. |
| Never move such a chain | It would stay unprotected beside room, which promise 7 forbids. |

**Test.** `works/failure_moves_untouched_protected_chains.py` in `tests/known/finds`.
