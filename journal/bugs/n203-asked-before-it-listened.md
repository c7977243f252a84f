# N203: a test asked a controller before it listened

**Found by** CI. `test_a_copy_of_a_recovered_directory_waits_for_every_controller` failed under both sanitizers, and passed without.

**Cause.** The test was wrong. It waited for `override_lapsed`, which is logged as the store loads, and then demanded 503 at once. A slow build had not
opened its port yet, so there was no answer at all. Its other wait, for "joining epoch", should have covered that. But the same log had those words from
the cluster's first start, so it waited for nothing.

**Fix.** It waits until the third controller has set its own data aside for the copy's epoch, and demands that the first answer is 503. That is stricter:
the copy now has a majority when it is asked.

**Lesson.** A log that several starts append to needs words that only the last start can write.
