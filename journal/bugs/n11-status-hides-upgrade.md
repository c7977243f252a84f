# N11: `status` said "Healthy" in an unfinished upgrade

**Found by** an independent tester that is a model.

**How it showed.** With the followers upgraded and the leader not, the new `status` exited with 0.

**Cause.** It showed the leader's view alone, and an old leader knows of no newer release.

**Fix.** It adds `upgrade_unfinished` from any controller whose ledger is not behind in its feature version.

**Test.** `test_rolling_upgrade.test_status_tells_of_the_upgrade_while_an_old_controller_leads`, for both earlier releases.
