# N1284: one bad grant made an agent refuse every table

**Found by** the simulation.

**How it showed.** Six of eight agents hung up on each table for the rest of a run.

**Cause.** A grant that failed the check was taken for a broken connection, and every controller sent it again.

**Fix.** The agent leaves that grant out, logs it once and serves the rest. It does the same with a duty that is not consistent.

**Test.** `RefusedGrant.*` failed before.

**What is left.** The controllers are not told why the grant never starts.
