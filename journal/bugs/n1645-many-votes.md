# N1645: one agent moved plant time by a day

**Found by** an independent tester, which is a model.

**How it showed.** After all controllers restarted, one certificate opened eight sessions, each a day ahead. A retire that was set for an hour later was made at once.

**Cause.** Votes counted by the boot number, which a session chooses itself.

**Fix.** Each agent that the ledger has registered has one vote (`health/electorate.h`). Votes come before the ledger is current, so the extra ones are struck just before the count.

**Test.** `PlantTimeVote.N1645…` in `controller_test`.

**Not chosen.** One vote for each key would leave a single voter where all agents share a certificate.

**What is left.** A certificate that names several nodes can register each as an agent of its own, and then has a vote for each.
