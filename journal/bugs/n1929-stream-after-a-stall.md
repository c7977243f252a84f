# N1929: the GigE source could end after a stall

**Found by** CI, in `test_gige_source.test_n1926_*`, on a loaded machine.

**How it showed.** The source woke from a stall of 1.3 s, took the camera again, and ended with "Controller privilege required for streaming control".

**Cause.** Aravis keeps its own note of whether it has control, and its heartbeat thread clears that. Both threads wake together, so the heartbeat can read "no control" before the source takes it, and clear the note afterwards. That order is inferred from the message.

**Fix.** If a stream is refused for that reason, the source takes control once more.

**Test.** The one that found it. It shows the race only by chance: 32 further runs on one core passed both without the fix and with it.
