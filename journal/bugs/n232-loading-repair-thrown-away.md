# N232: a better place threw away a repair that was nearly loaded

**Found by** an independent tester that is a model.

**How it showed.** A switch came back while a chain's repair loaded elsewhere. The chain was sent home, and the load began again, so it was out for 7.4 s where 6 s is promised. A drain did the same.

**Cause.** A grant that had not started was dropped as soon as a better one existed, whether or not that one ran.

**Fix.** A loading repair stays until some grant delivers as much as it would.

**Test.** `WaitingMove.ARepairThatLoadsIsNotThrownAwayForABetterPlace`.

**Cost.** The chain holds both places for the rest of the load.

**A slip.** The first form of the fix also kept a repair that had begun to load after the better grant, and so could never be the first to run. An older test of false alarms
caught that. Only a repair that came before the better grant stays now.
