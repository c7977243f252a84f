# N1681: `verify` failed a sound ledger

**Found by.** An independent tester, which is a model.

**How it showed.** A chain was revoked while its changeover prepared, and `verify` said that it still had a grant.

**Cause.** Its status shows the new spec, so the new version's grants were read back as the revoked one's. The audit had the opposite mistake for a version that is revoked on trial, whose old room stays booked.

**Fix.** What a revoked status with a `change_id` reserves belongs to that change. The audit looks at the version that has the frames.

**Test.** `WayBack.N1681…` and `Changes.N1681…`. Both failed without the fix.

**Cost.** In a file, `verify` cannot tell a leaked grant of such a chain from its change's. It still counts it against the capacity.
