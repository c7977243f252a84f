# N220: `plan` freed the room that a shorter job keeps

**Found by** an independent tester that is a model. N117's fix caused it. One file shortened a job and added a chain on its lane. `plan` admitted both, and `apply` refused the second.

**Cause.** `plan` rehearsed each move as a retire and a put, which books only what the new spec needs. A move that keeps its grant frees nothing.

**Fix.** Such a move is rehearsed as the put that it is.

**Test.** `test_a_shorter_job_that_stays_in_its_slots_frees_no_room` in `tests/e2e/test_foresight.py`.
