# N1040: a crash after a week deletes the state

Mended. Found by [a check from outside](../checking-real-frames.md).

**Symptom.** The sink's agent had run for over a week, was killed and started again. The state began anew.

**Cause.** An agent deleted the state files that were a week old. A write to mapped memory does not change a file's time, and only an orderly stop set it.

**Fix.** The file says that it is open, and such a file's time of rest begins when it is found. Files are kept for 90 days, since a plant's shutdown can last weeks.

**Test.** `test_through_a_crash_after_a_year_and_an_orderly_boot_of_the_sinks_machine`, which sets the file's time back.
