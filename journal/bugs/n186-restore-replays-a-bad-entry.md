# N186: a restore hung on a log that hung the controllers

**Found by** an independent tester that is a model. The fix of [K6](k6-restore-brings-tokens-back.md) had caused it, and no release has it.

**How it showed.** After [N177](n177-expiry-loop.md), `init --backup --replace` spun for good.

**Cause.** To learn its revocations, it applied the whole log that it replaces.

**Fix.** It leaves out that ledger's chains, and applies only the commands for tokens, keys and the feature version.

**Tests.** `Restore.ReplaysNothingThatConcernsAChain`, and `test_new_epochs.test_revocations_outlive_any_number_of_restores` for what must stay.
No entry is known that still stops the ledger, so none of them shows a hang, and the tester's script passes since the fix of N177 already.
