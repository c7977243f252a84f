# N1584: a signal handler's error left a Python turn unanswered

**Found by** an independent tester, which is a model.

**How it showed.** A stage's timer raised inside `send()`. It never got a frame again.

**Cause.** The SDK struck the turn off before it sent the answer. Receiving had the same gap.

**Fix.** The socket call and its note are one call of a built-in function, in which no handler runs.

**Test.** `test_a_turn_is_answered_once_wherever_a_signal_handler_raises` raises at every other instruction of both. It failed before.

**Not chosen.** Striking it off after sending would answer some turns twice, for which the agent drops a program.
