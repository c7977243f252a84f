# N1626: a chain with only a standby listed nothing as exposed

**Found by** an independent tester, which is a model.

**It showed** when the death of one server, the camera's host, revoked such a chain.

**Cause.** The ledger, a dry run and `explain` worked out an exposure only for a spec with `protection`.

**Fix.** They do so for a standby too. `protection_missing` stays for chains that ask for `protection`.

**Test.** `IsExposedToWhatBothGrantsPass` in `tests/repair/zone_test.cpp`.

**Cost.** A chain that an earlier release admitted gets the list with its next change of status. Until then it has no `exposed` at all, since an empty one would call it safe.
