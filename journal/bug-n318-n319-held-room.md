# N318, N319: what keeping a changeover's old room gets wrong (open)

**Found by** an independent tester that is a model, in the retest of [N108](bug-n108-failed-trial-prunes.md)'s third fix, which caused both. They last as long as the new programs load and are tried, and 3 s more.

**N318.** Where the changeover has reused the old room, both count, and not the larger. A node with 2,000 MB to spare refused 100 MB.

**N319.** A request that names one of the changeover's chains, even unchanged, may take all of the room. So `plan`, whose dry run is one request, promises what `apply` is then refused. A drain takes the room too.
The refusal names no trial as the holder.

**No fix was tried,** for lack of time. The room stays kept, since a refusal that passes is the lesser fault beside a failed changeover that stands.

**Tests.** Two in `tests/known/test_open_commands.py`, marked as expected to fail.
