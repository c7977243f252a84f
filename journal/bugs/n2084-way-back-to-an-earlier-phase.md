# N2084, open: the way back to an earlier phase loses a frame of a chain with state

**Found by** an independent tester, which is a model.

**How it shows.** A changeover gives a tracker's chain a later `release_us`, and is aborted. The sink hears `lost` for one sound frame. The state goes on.

**Cause.** The first frame of the old spec needs the state before the last result of the new one has brought it. The ledger tests that only for the way forward.

| Option, on paper | Against |
|---|---|
| Ask for `interrupt` if the way back would overtake | So would that of every longer deadline or later phase. Sound changes that lose nothing would be refused. |
| Go back a cycle later | The camera then has no turn in that cycle, so the frame is lost all the same. |

No fix has been tried in code.

**Test.** `TimedStates.N2084*` is marked as expected to fail.
