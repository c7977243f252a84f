# N1522: `init --plant --replace` said that the others would copy it

**Found by** an independent tester, which is a model.

**How it showed.** They stayed quarantined, and no controller served again.

**Cause.** `init` had one sentence for a restore and for a new plant. Only a restore makes the others give up their ledgers.

**Fix.** It says that the other directories must be emptied, and how to mend one controller instead.

**Test.** `test_certificates.test_n1522_*`.

**Not chosen.** Letting the others join, as after a restore. An operator who meant to reset one controller would then wipe a running cluster.
