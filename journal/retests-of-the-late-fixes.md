# Retests of the fixes from N252 on

Four independent testers that are models tried a3bfc72d and the first fixes after it, and found 36 bugs, of which three were regressions of earlier fixes. Four more read the new fixes and tried to break them.
They found 24, and 17 of those were wholly or partly regressions. So a fix of a trial, an undo or a repair that has had no retest should not be trusted.

## The first testers' scripts

`finds/run` was run whole at a3bfc72d, on four cores of a busy machine. Of 122 bugs that have a script, 114 passed.

| Bug | Why it did not pass |
|---|---|
| N61 | It is open. |
| N5, N6 | The fix makes the backup and the snapshot too small for the set-up. |
| N12, N99 | The scripts wait for feature version 2, and it is now 3. N12's passes when it accepts that. |
| N21, N22 | The put no longer takes the grant that the set-up needs. |
| N79 | [Its own page](bugs/n79-jitter-books-no-time.md) has the reason. |

## Checks that were changed

The retesters read all but the last of these.

- The simulation's check of an undo accepts the spec that had the frames, and does not ask that the waiting put or the timed change follows. Unit tests do.
- Its wait for protection lasts up to 30 s more while a part is closed, and its check of revocations excuses N284.
- K34's test asks for the opposite of what it did: a cordoned part takes no new grant, so the chain is revoked.
- `TakesNoPlaceOfAnotherWhoseSparedSinkWouldStop` became tests in which the graph gives way and keeps its spared sink.
- N10's test of a real process's memory became two unit tests. N67's one test of the whole path became two of its halves.
- `ASinkThatStopsReading…` no longer has the agent alone see that a result is late.
- `RecordedLogs.HaveEveryCommand` left out `Forget`, until the logs of 0.4.0 were recorded.
- The simulation checks the moves that make room for an undo as moves, and not as the undo.

## Leads that nobody has followed

- N58's script showed once in ten runs after dd545298, on one busy core: a revocation after 2.7 s.
- `cancel` does not find a timed change that an open changeover has ended, and the undo then sets it again.
- A loading move may lose its room as the timed change of N255 did. The moves of `rebalance` do not wait for a reported silence. A put drops the loading repair of a graph's lost sink.
- Two trials that overlap can hold the same old room, and any change of the plant ends the hold.
- One small test parcel (N132) might clear a link that drops only bursts.
- An agent that has a new certificate but no controller may be shut out when its old key is revoked.
- `readmit` and earlier timed changes may get past N289's rule. A timed change's grant on a dead switch blocks that switch's removal.
- `plan --plant` and `plant --dry-run` can disagree after a link is added, or with timed changes. So can `what-if --all` and `what-if DEVICE` after a failure.
- N267's guard misses a linked subfolder. `apply --make-room` may give the wrong exit code if a moved chain loads for long.
