# N1604: a run of changes of a passive plant hid a dead node

An independent tester, which is a model, found it.

**How it showed.** Cameras were added one call after another. A dead node was only `unreachable`, and its chains said `running` for over 10 s.

**Cause.** Each change stalled the controllers for long enough to begin a new roll call, so none ended. A change waited for repairs, but no chain was displaced yet.

**Fix.** A change also waits while its controller has an alarm that the ledger does not know of, for up to the same two seconds.

**Test.** `Controllers.AChangeOfThePlantWaitsForTheVerdictOnAnAlarm`.

**Cost.** A change of the plant can wait for a false alarm.

**What is left.** One change still stalls the controllers for a moment (N715).
