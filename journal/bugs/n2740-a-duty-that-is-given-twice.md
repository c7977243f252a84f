# N2740: a duty that is given twice is never counted

**How it showed.** In seed 126 of `--mix --passive`, a running chain had counted 46 cycles where 115 were due.

**Cause.** An abort dated the chain's duty a little ahead. A retire ended that before it began, and was cancelled in turn. The ledger then gave the same duty again, with the same start. The sink took it for a repeat, which changes nothing, and left it ended.

**Fix.** A sink forgets its last duty if that had no cycle and is given again. A table that repeats an ended duty also repeats its end.

**Test.** `EndedDuty.N2740CountsAgainIfItHadNotBegunAndItsRetireIsCancelled`.
