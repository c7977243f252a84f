# N114: an id that a file gave twice was no error

**Found by** an independent tester that is a model, on 0.3.0. Only the last spec ran, and each apply moved the chain there and back.

**Cause.** Ids were compared only between the files of a folder.

**Fix.** A spec or a status may name an id once among all the files of a command. Changes with an `op` are steps, and may still follow each other.

**Test.** `test_a_field_that_would_be_ignored_is_refused` in `tests/e2e/test_asked_for.py`.
`test_a_later_change_of_one_id_is_told_against_the_earlier` gave one id twice as bare specs, and now gives the same two as puts.
