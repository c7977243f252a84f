# N104: `certs` failed for a long node id

**Found by** an independent tester that is a model, on 0.3.0. A legal id of 253 bytes gave "File name too long".

**Cause.** The directory's name was the escaped id.

**Fix.** A name that would be too long is cut at a whole letter, and ends in a hash of the id.

**Test.** `test_the_longest_ids_get_directories_of_their_own` in `tests/e2e/test_small_guards.py`, which fails on 0.3.0.
