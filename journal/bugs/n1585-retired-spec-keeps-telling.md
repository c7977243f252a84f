# N1585: a former host kept telling a PLC of a retired spec

**Found by** an independent tester, which is a model.

**How it showed.** A chain that had never run was retired, and set for a later time on another host. The old host said `no_grant` in every period.

**Cause.** A spec without a duty gets no end of its term, and the forecast stretched it to the next handover.

**Fix.** Such a term is stretched only to a handover that is as near as a repair's.

**Test.** `FormerHost.TellsNothingOfARetiredSpecUntilTheChainIsToComeBackOnAnother` failed before.

**Not chosen.** Stretching only terms with a duty would leave the frames of a first repair untold.
