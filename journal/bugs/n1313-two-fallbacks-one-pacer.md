# N1313: two fallbacks of one chain shared a pacer

**Found by** [the crowded ring](../whose-reserve.md#the-crowded-ring), in at least 4 of 1,854 runs on passive switches.

**Effect.** After one cut trunk, an attached chain with a `gap_us` of 0 lost up to 12 cycles.

**Cause.** A pacer's number is a hash of its segment, taken before a fallback is put off by whole periods. Two fallbacks to one spare got the same number, for frames of different cycles.
A silent segment starts both. The planner compared a new fallback's pacers only with its twin's.

**Fix.** It compares them with those of all of the chain's grants. The second fallback's rate is then booked too. What that costs a full plant was not measured.
A simulated line still shares, since its frames occupy no wire.

**Test.** `Crowded.NoTwoSegmentsOfAnAttachedChainNeedOnePacer`.
