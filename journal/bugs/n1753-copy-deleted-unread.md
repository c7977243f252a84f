# N1753: an agent deleted a saved state that it could not take back

Mended. Found by reading.

**Symptom.** After a boot, the folder of the working files was full or missing. The agent deleted the copy on its disk all the same.

**Cause.** A copy that stayed could have come back as an old state later.

**Fix.** The copy stays until it has been taken back. It goes at the latest when its chain is served ([N1900](n1900-copy-stays-on-the-disk.md)).

**Test.** `Shelves.N1753*`.
