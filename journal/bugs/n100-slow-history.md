# N100: slow readers of the history shut out upkeep

**Found by** an independent tester that is a model, on 0.3.0. Sixteen of them got every drain, plant change and backup a 429.

**Cause.** A history kept its place among the 16 huge calls until its last piece was read.

**Fix.** Any list gives that place back once it is only being sent, and keeps its share of the memory.

**Test.** `test_slow_readers_of_the_history_do_not_shut_out_upkeep` in `tests/e2e/test_small_guards.py`, which fails on 0.3.0.
