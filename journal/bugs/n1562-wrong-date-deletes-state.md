# N1562: a wrong date at boot deleted a state

Mended. Found by an independent tester, which is a model.

**Symptom.** The sink's machine booted with its date 100 days ahead, and its agent deleted a state that was seconds old.

**Cause.** Files that had been out of use for 90 days were taken for those of retired chains.

**Fix.** Age deletes nothing. An agent keeps the 4,096 files that it has used last.

**Test.** `Shelves.N1562AreKeptWhateverTheDate`.

**Cost.** The files of retired chains stay until there are that many.
