# N1907: `token confirm` said "Confirmed" under a leader of 0.5.0

**Found by** an independent tester, which is a model.

**How it showed.** The token stayed suspended.

**Cause.** That leader takes the command for a repeat.

**Fix.** The call reads the ledger afterwards, and answers `not_upgraded` if the token is still suspended.

**Test.** None in CI, since it takes a running controller of 0.5.0. The tester's script passes.

**Left.** Named tokens stay out after such a restore until an upgraded controller leads.

Since 0.7.0 no older controller can lead, so the fix is gone and nothing is left.
