# K43: a retire during a move cost the last frame

The runs with real faults found it, once in 42.

**Cause.** A new grant with an earlier phase took the camera's turn before the ledger had it as started. A retire frees such a grant at once.

**Fix.** That of N62: the turn stays with the old grant until that is told to stop, and by then the new one is active, and drains.

**Test.** `RetireInAMove` in `agent_test`, which retires at 16 instants of a move to an earlier phase.
