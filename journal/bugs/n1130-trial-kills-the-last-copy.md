# N1130: a recipe that crashed its model killed every copy, and its abort revoked the chain

**Found by** a model that followed the manual, with a typing mistake in `params`.

**Cause.** One death does not fail a trial, so the new spec was repaired onto the program's other copy and killed that too. A suspect was kept from the last copy only for the sake of other chains, and not for its own old spec.

**Fix.** A trial on whose frames a program has died before its first answer gets no place on the last copy, if the old spec calls that program (`repair/last_copy.h`). It loses its place, so the change aborts, and the old spec is repaired there.

**Wrong guess.** I first let one death fail the trial. That is quicker, but the rule is three bad answers, and the simulation rightly called it an abort without a cause.
Barring the node, as for other suspects, would bar the old spec too.

**Test.** `test_a_recipe_that_crashes_the_model_leaves_its_other_copy_to_the_old_recipe` in `tests/e2e/test_crashing_programs.py` found no copy left before.

**Cost.** The line stands until the verdict on the dead copy, about a second. A new spec that already has a fallback or a standby on the other copy still reaches it.
