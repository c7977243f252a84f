# N1990: a drain made a retired chain send once more, and a cancel then lost cycles

**Found by** the simulation, in mixed seed 401.

**How it showed.** A changeover had retired a simulated chain, and was on trial. A drain moved the grant that the chain kept for an abort. When the change was cancelled just after that, the cycles since the retire counted as lost.

**Cause.** The source took the new grant for one that had been running and had heard late of its end, and let it finish the present cycle. At the cancel it therefore seemed never to have stopped, and told the sinks that each cycle of the pause was due.

**Fix.** A grant whose term is over when it is installed starts with no term, like one that waits for an instant. It then gets the term that its source has kept.

**Test.** `TracedSeeds.N1990…` failed with each of its eight seeds without the fix.
