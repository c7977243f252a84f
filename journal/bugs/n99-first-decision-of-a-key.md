# N99: a key's first decision did not stand for honest retries

**Found by** an independent tester that is a model, on 0.3.0. A retry got 400 after a node was removed, and `key_reused` for another order of a plant's profiles. A
plant's retry moved chains. One with `wait=running` said `admitted` of a spec that had run. A `not_upgraded` was later admitted under the same key.

**Cause.** Only the ledger knows the keys, and each of these answered or acted before it got there. A key keeps the status of its decision, and the ledger
only a chain's present one.

**Fix.** Input that fails against the plant is read again with the removed parts. If that works, it goes through the log as a refusal, so the key is looked up
first. `not_upgraded` goes the same way. It is logged as `impossible` with a field, since 0.2.0 cannot name that reason. A plant's change looks for its key before it
makes room, and from feature version 3 its profiles are sorted for the key. A retry whose spec has been replaced finds that spec's last status in the kept revisions.

**Test.** `tests/e2e/test_retries.py`, and `put_early` in `test_rolling_upgrade.py`.

**Cost.** A keyed request that names a removed part now uses up its key, and is in `history`. So is a `not_upgraded`, under the reason `impossible`.

**Zones.** The retry of a maintenance call got `key_reused` if its zone's parts had changed. From feature version 3 its key goes with the zone's name.

**After a restart** a controller may lack the revisions, and a retry that waited still said `admitted`.
A key's decision never changes once it is stored, so I tried keeping each replaced spec's last status in its entry of the history. The retry then said `running` after a restart.
But after 90,000 puts the backup had 16.4 MB instead of 11.2, and the retry took 160 ms instead of 3, since it reads the whole history. It also changes what every put stores.
That was too much to add untested to a release, so it was dropped.

In 0.5.0 those statuses have a list of their own, `Tables::last_statuses`, which also has the first status that tells of each abort. Every controller fills it as it replays, so the log does not grow.
Its labels are the hashes of the ids, so a retry decodes only a few statuses of its own chain. Keeping only the state would have been smaller, but the answer would then be a status that no revision ever had.
`outdated` remains for a spec that was replaced more than 250,000 such statuses ago, or by an earlier release.
