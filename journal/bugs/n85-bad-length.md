# N85: a bad length hung a Python stage

An independent tester that is a model found it. After `done(8 / 2)` had raised, `fail()` sent nothing, and the stage waited for ever.

**Cause.** The module forgot the turn before it packed the answer.

**Fix.** It packs the answer first, so the turn stays open.

**Test.** `test_a_bad_length_leaves_the_turn_open` in `test_sdk`.
