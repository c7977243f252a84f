# U19, W10: any agent could speak for one whose heartbeat was late

**Found by** a reviewer, which is a model, in the fix of K36.

**How it showed.** Only by reading. With one stolen agent's key, a heartbeat could say that another agent's link was silent, or worked again, once that agent was 150 ms late.

**Cause.** A relayed report named its witness, and nothing proved that.

**Fix.** Each run of an agent makes a random key, and puts it in its heartbeats, which only controllers get. Its relayed reports carry 64 bits of an HMAC under that key. A controller that knows the key drops any other report.

**Tests.** `Verdicts.U19*` and `CutOffAgent.U19*`. They use the new fields, and were not run without the fix.

| Not chosen | Why |
|---|---|
| Signatures, with public keys in the ledger | One heartbeat may bring 256 reports. To check as many signatures would let any agent keep the leader's main thread busy. |
| The HMAC's key in the ledger | Backups would hold a secret, and so far they hold only hashes. |
| Only believing nothing of an agent whose key is unknown | After a controller's restart, K36 would be back: a running chain is revoked. |

**Cost.** About 25 bytes in each heartbeat, and 10 in a relayed report, from feature version 5. An earlier agent would drop the proof as it passes a report on.

## A controller that has restarted

It had no key of an agent that it had not heard since, and believed any report.

**Fix.** From feature version 5, a report without a known key counts for nothing. So that K36 stays mended, keys no longer get lost. Each controller saves them in its notes, which are in no backup, within a second of a new one.
Its pings also carry up to 64 keys of agents that are silent, by turns, for a controller that was down or has a new disk. The newer key wins.

**Tests.** `Verdicts.U19NorIsOneBelievedWhoseWitnessHasNoKnownKey`, `Offers.U19*` and `Controllers.U19*`. `test_relayed_reports.test_nor_by_a_controller_that_has_restarted_since` holds K36 across a restart.

**Cost.** About 30 bytes for each node in the notes, and up to 2 kB in a ping while agents are silent. If all controllers lose their disks while an agent is cut off from them, its reports count for nothing until it is heard.

An agent on a report's way can still drop it, or push it out with a newer forgery. The controllers then hear nothing, as if there were no relay.
