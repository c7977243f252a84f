# N2323: a revoked chain that was put again did not get its former grant

**Found by** an independent tester, which is a model. Release 0.6.0 has it.

**How it showed.** The upgrade from 0.5.0 restarts the only host of six cameras, which revokes their chains. When they were applied again, two were refused with `no_room`, also with `--make-room`. With `readmit` all came back.

**Cause.** A new grant books more for a hosted picture than a stored one does ([N1579](n1579-leader-and-trailer.md)), and only a chain with `readmit` remembered where it had been. Any later change of the planner could have done the same.

**Fix.** A revoked chain keeps the place that it has lost in `Version::former_grants`. A put with the same sources and stages tries that first, by the check that a client's own grants pass. So the search knows nothing of it, and no stored field is new.

**Option that lost.** Keeping the chain's `home` would have been one line. But that is its place before its first failure, which others may have had for months.

**Tests.** `tests/admission/lost_place_test.cpp`.

**What is left.** A chain that 0.6.0 has revoked has no such record.
