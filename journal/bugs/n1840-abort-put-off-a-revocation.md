# N1840: an abort put off the revocation of a slow chain

**Found by.** An existing script of the simulation, after the fix of [U8](u8-revoked-chain-ran-again.md) had begun to abort such changes.

**How it showed.** A chain with a period of 1.2 s was still `displaced` 2 s after its node had died. By the code, an operator's cancel did the same before.

**Cause.** The repair waited for the aborted spec's grants to drain, as if they carried the frames until the way back. They had never had any.

**Fix.** Only a spec that began before the two seconds did is waited for.

**Test.** `SlowChain.IsRevokedInTimeIfItsPathFailsDuringAChangeOnABusyPlant` failed without the fix.
