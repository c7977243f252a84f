# N1104: a PLC heard of misses after it had the results

Found by a soak of real processes, at its first cut link.

**Symptom.** After a repair, the old host told the PLC of five misses for cycles whose results the new host had given.

**Cause.** The duty passed at the release after the repair was confirmed, though its frames had been arriving since one deadline earlier. The old host then told of all cycles until then at once.

**Fix.** The duty passes at the latest release that the repair's first frame can have had, and the old host tells of nothing from there on. What it had said before stays, which is N891.

**Test.** `Hosted.AHostThatHasLostItsCableTellsThePlcNothingAfterTheNextHostsFirstResult`.
