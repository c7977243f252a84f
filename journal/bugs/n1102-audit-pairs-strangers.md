# N1102: the audit found faults in a sound ledger

Found by `--passive`, seeds 120000131, 120000258 and two more.

**Symptom.** It said that a chain's grants gave a camera two hosts, or shared a pacer.

**Cause.** It took a repair and the grant that it replaces for a standby pair, and held every fallback against the first grant.

**Fix.** A fallback is held against its own twin, and a repair is nobody's standby.

**Test.** `Hosted.TheAuditTakesARepairThroughAnotherHostForNoStandby`.
