# N138: `export` gave two cameras' frames the same window

**Found by** an independent tester that is a model, on 0.3.0, in 5 of 100 random plants with a graph and its standby.

**Cause.** Two grants of a chain shared a window if they named the same slot for the same instance, whatever the message.

**Fix.** They share it only for the same message, as in the ledger. Batches had that rule already, and now both use the one function.

**Test.** `test_two_grants_of_a_chain_take_turns_with_different_messages` in `tests/e2e/test_export.py`.
