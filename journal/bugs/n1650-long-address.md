# N1650: an agent's address of 100 MiB went into the ledger

**Found by** an independent tester, which is a model.

**How it showed.** Reads paused for 3 s, a healthy chain was displaced, and backups kept the address after the key was revoked.

**Cause.** Nothing checked the address in a greeting.

**Fix.** It may have 256 bytes, as its readers demand anyway. [The rule](../agents-at-the-door.md) has the other limits.

**Test.** `WaywardAgent.N1650…` in `controller_test`.
