# N1674: `-o json` turned a recipe's `2.0` into `2`

**Found by** an independent tester, which is a model. Applying the plant's own list then changed the recipe.

**Cause.** Two writers of JSON had two rules.

**Fix.** Both call `write_real`.

**Test.** `test_n1674_*` in `tests/e2e/test_round_trips.py` failed before the fix.
